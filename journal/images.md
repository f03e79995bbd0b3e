# An image outlives every process

*2027-01-05*

**The problem.** Checks from outside lost a split guest by killing its old process and then restarting the source's agent, as a package
upgrade does. They also overfilled a host by 360 MiB, froze a 16 MiB guest for 8 s behind another's reservation, and hid a live host by
filling `/run`. Each came from tying a resource to the wrong thing. All the losers below were only argued.

## Where an image lives
The old rule was that an image lives as long as a process holds it. [We had chosen it](halting-orphans.md) because it can't leak.

| option | why not |
| --- | --- |
| a third process that only holds the descriptors | whatever kills a whole service kills all three |
| systemd's descriptor store | Ferry must also run without systemd, and stopping the unit empties the store |
| a nameless file that is given a name at the commit | a refusal would have to take the name back, and Linux can't link a file a second time once it has no name |
| **named files in `--huge-dir`, from the start** | chosen |

Our two objections did not hold. "This memory is gone" needs no proof, because only the agent removes the files, and each new agent lists
the folder before it accepts a lane. Removing the folder is no worse than before, because a live guest still holds its descriptors.
Nothing leaks for longer than an agent is down: a dead guest's image is served if its control block says that it was handed over, and
freed otherwise. The control block names its own guest, so this needs nothing from the run folder.

The page log stays a sealed memfd, since a guest can write it and could otherwise shrink it under the agent. An image that is found without
it vouches for none of its provisional copies, so a hybrid move that is caught before its last dirty sync sends those pages again.

**What it cost.** A named file can't be sealed, and its tmpfs can fill. So the control block's memory is allocated when it is made, and
saving an unusually large device state can now fail, which aborts the move before its commit.

**Sparse images** stayed memfds at first, as did all images of a host without `--huge-dir`, and those that a full tmpfs refused. They were
lost if both processes died, so the promise had three exceptions. The obstacle is that a tmpfs with `huge=always` gives a sparse image 2 MiB for each
page that it touches. The losers here were only argued too.

| option | why not |
| --- | --- |
| one tmpfs with `huge=advise` | a guest could no longer tell from its file whether it has huge pages, QEMU asks for them anyway, and an upgrade can't change a mount that guests use |
| one tmpfs with `huge=always`, and `MADV_NOHUGEPAGE` on every mapping of a sparse image | `pwrite` ignores that advice, and writing through a mapping costs a page table for each scattered page. One program that forgot the advice would fill the host |
| **a second folder, `RUN_DIR/small_images`, which the package mounts** | chosen: no flag, and the kernel treats both kinds of image as it did before |

There is no fallback now: an agent whose folders are not on a tmpfs does not start, and a guest whose control block finds no room is refused.
A sparse image has lost its seal, so it relies on the guard against truncation that dense ones have. An agent that is run without the package's mounts shares
the room of `/run` with whoever else fills it, and a sparse guest that then touches a new page dies.

Dense images take the same path as before. We ran `one-guest-10g` in pure post-copy on the programs from before and after, in turn, on a machine so busy that
only a large change could show. The median stall was 1.55 s before and 1.40 s after (five runs each, from 1.2 to 3.0 s), and every run ended with all of its huge pages mapped.
With a sparse guest it was 4.6 s and 3.7 s (four runs each, from 1.5 to 13 s).

## Room
The old rule was that room is free when a guest is forgotten, but freeing takes a quarter of a second for each GiB.

| option | why not |
| --- | --- |
| refuse a guest while memory is being freed | the leader plans on that room, so every full host would abort moves, and be blamed for it |
| report the guest until its memory is free | a new state of a guest, in every decision of the leader |
| punch a hole in the image, so that it is free at a known moment | a hypervisor that is still dying could read zeros, and write them to a disk |
| **accept the guest, and launch it once the memory is free** | chosen: one stage, which only the host knows of |

An aborted reservation now also stops at its next huge page. Before, it ran to the end of an image that nobody wanted.

## The stopped guest
We expected to need priorities among reservations. But a source stops its guest only after the destination has reserved everything, so
a stopped guest has nothing to reserve. The bug was that a restarted agent reserved it again. The file's own count of blocks says that it
is whole, in one `fstat` at any size, and no record is needed.

## A full run folder
Following a term that could not be saved would let the next agent obey an older leader. Freeing a ballast file on demand would race with
whatever is filling the folder. So the state has two files whose room is allocated at the boot, and a save swaps their names.

## Clones
The leader took any new boot of a host for proof that the old one was over, and then routed the destination to the clone, which truthfully
said that it had no image. Now a move is routed only to the boot that it names. And a new boot at another address is refused while the old
one has guests, because two live machines can't serve one address. The address is in the store, so that a new leader knows it too.

We had argued that a clone with the same address could destroy nothing. A test showed otherwise: the destination dialled that address, reached the clone, was told
with the right certificate that there was no image, and destroyed a split guest whose source was well. Nothing on a disk can tell a clone from a reboot, so it takes hardware.

| option | why not |
| --- | --- |
| a serial number | only root can read it, and cloned VMs share it |
| never believe another boot of the source, and keep the orphan | every power loss of a source would then hold a destination's memory until an operator deleted the guest |
| **the MAC address of the interface that has `--listen`** | chosen: anybody can read it, and two machines on one network must differ in it |

The leader refuses a new boot with another MAC address as it does one with another IP address. Each hello names the source's MAC address, and no other machine answers
that the image is gone. The price is that a host which crashes with guests, and comes back renumbered or with a new card, must be declared dead.
A clone that has both addresses still passes for a reboot. That includes a bond or a bridge whose MAC address is derived from a cloned `/etc/machine-id`.
