# Real VMs under stock QEMU

*2027-01-04*

The launcher, adoption, console and frame relay of this entry were [replaced by libvirt](libvirt.md).

**The problem.** Every guest that Ferry had moved was one that we wrote. A throwaway probe showed that Debian's QEMU 7.2 can be moved
by unchanged agents, if its RAM is the agent's image and something inside its process makes a userfaultfd. This is how that became
[a part of the product](../docs/guides/hypervisor.md). Everything here ran under TCG. Unless it says otherwise, a figure is from a machine at
a load of 30 to 60 on 32 cores, with a 512 MiB guest on 2 Gbit/s.

## How much lives inside QEMU
| option | |
| --- | --- |
| patch QEMU | every host would need our build. Argued |
| a preloaded library that does everything, and replaces `mmap` (the probe) | it shares QEMU's fate, its sandbox and its descriptors, so a guest that breaks out holds the control block; and it depends on how QEMU maps memory |
| **a parent process, and a library of under 100 lines** | a userfaultfd and a pagemap act on the process that opened them, whoever holds them. So the library only opens them, and calls `madvise` |

The parent finds the mapping in QEMU's `maps`, and registers it from outside. It is never blocked on a page, so there is no need for
out-of-band QMP. The price is a second process whose death ends the VM, and one that can be well while QEMU hangs: an outside check
stopped QEMU with SIGSTOP, and the VM was reported as running for ever. The parent now pings it every second.

## The blackout
[blackout.md](blackout.md) continues this section and the next.

The first version took 13 to 30 ms. QEMU's trace points split one of 15.4 ms like this:

| ms | | what we did |
| --- | --- | --- |
| 1.9 | saving the devices | `migrate` stops the vCPUs itself, so its set-up of 3 to 5 ms is outside the blackout |
| 2.2 | one more QMP command, and the commit | QEMU reads its monitor a byte for each turn of its main loop, so commands lost their ids and empty arguments |
| 3.1 | 300 KiB of state to the destination's QEMU | nothing. It is mostly firmware, which could be sent ahead |
| 2.3 | loading `kvm-tpr-opt`, a ROM for 32-bit Windows | left out, with the SATA controller and the SMBus, unless the VM was adopted |
| 4.6 | the other devices; virtio's rings are page faults | nothing |
| 1.2 | `cont` | shorter, as above |

## What the client waits for
**A lost frame.** A request that reaches the old tap after the stop is lost, and TCP sends it again after 200 ms. The source now keeps
such frames, and passes them on once it hears the VM's announcement from its new host. In hybrid mode the longest wait was then 46 to
95 ms, with no tuning of the client. That rest is TCG: the new QEMU has translated no code yet.

**Faults, one after another.** In post-copy the first request walks through some hundreds of cold pages. QEMU keeps no accessed bits,
so for a moment before a move we drop its mappings and see which come back. Six moves each, side by side:

| hints | faults in a move | the client's longest wait, ms |
| --- | --- | --- |
| none (`3909075`) | 953 to 1,102 | 318 to 403 |
| the pages seen (`c2cdc0c`) | 723 to 769 | 234 to 445 |
| **their aligned groups of 8** | 367 to 435 | 170 to 274 |
| groups of 32 | 434 to 510 | 211 to 335 |

We expected the exact pages to be enough. We think that they are not because TCG runs code from its own cache, so that the source never
touches the pages that the destination needs first. Under KVM it would, and the group's size should be measured again there.

## What went wrong
- **QEMU's own pre-copy corrupted a guest.** In the benchmark, with no part of Ferry involved, a guest's kernel panicked in both runs, once at
  the first move. With 8 KiB more RAM, which we believe keeps QEMU off a fast path through TCG's dirty log, ten moves passed, so the benchmark gives it that.
  Adoption uses that pre-copy, so under TCG it now stops the VM first. For the same
  reason a VM with video memory is stopped before it is saved. Hybrid mode does not use QEMU's log, and its images compare byte for byte.
- **No real VM had huge mappings.** QEMU aligns a file on a tmpfs only to 4 KiB. A test that looked for them before a move found it.
- **One reboot was counted two or three times,** because the firmware resets the machine again on its way up.
- **The clock was never set.** `qemu-guest-agent` refuses unless `/sbin/hwclock` exists.

## Against QEMU's own migration
One run of ten moves for each, at `b550509`, the four side by side on an otherwise idle machine of 32 cores. Medians, with the worst move:

| ms | Ferry, post-copy | Ferry, hybrid | QEMU's post-copy | QEMU's pre-copy |
| --- | --- | --- | --- | --- |
| the client's longest wait | 217 (246) | 81 (120) | 598 (661) | 459 (640) |
| blackout, from `STOP` to `RESUME` | 20.5 (22.1) | 17.2 (22.2) | 58 (94) | 11.8 (18.8) |

So post-copy makes the client wait 0.36 of what QEMU's does, against a target of a third. Hybrid mode beats QEMU's pre-copy, and misses 30 ms: a new
QEMU under TCG needs longer than that to translate the code that answers. Both miss the blackout's 8 ms. QEMU's own account of its post-copy's
downtime, 2 to 3 ms, leaves out the loading. Two more runs hung before they booted anything, on a lock of the image's cache that a fork had inherited.

## A soak
Two VMs, one on huge pages and one on small, each with the disk load, the memory load and a client, made 290 moves in 150 s, two in three of them
hybrid. Four in ten met a reset or the crash of an agent at a random moment. No move was aborted, and no check failed.

## Smaller choices
- **No direct I/O.** A page that is pinned for DMA counts as written when it is pinned, and not when the data lands, so a scan in between would
  miss the write. Through the page cache the kernel writes by the VM's own mapping. Argued.
- **The disks' locks are taken in `Load`,** and not in `Run`, so that a failure still gives the VM back. QEMU only logs such a failure, so we look at
  the lock ourselves.
- **The clock is read between two of the host's readings.** It is wrong only if it lies outside both, so a slow answer never causes a wrong step.
- **`auto` means KVM only with VT-x or AMD-V.** On our machines `/dev/kvm` opens, and a stock kernel then hangs at boot.
