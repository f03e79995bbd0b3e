# Pre-copying a VM that was enrolled as it ran

## The problem
A fleet's VMs are already running, and each moves about once. That one move was pure post-copy, since [nothing could track the writes](running-domains.md#hybrid-mode-was-not-built) of a QEMU that Ferry had not started.
Through a cut of 20 s a client waited 20.1 s, where `virsh migrate` cost 0.44 s. A destination that lost power took the VM with it.

## Ways to find the writes
| way | result |
| --- | --- |
| a userfaultfd, made in QEMU's process by `ptrace` | a crash at that moment could end the VM, and it needs Linux 6.12 |
| the kernel's soft-dirty bits | on hugetlbfs they listed none of 26,899 changed pages, with no error. On transparent huge pages they listed 23 to 49 times too many. Argued: a write between the reading and the clearing is lost |
| digests alone | all of the RAM must be compared in the stop. 8 GiB took 0.4 s to read on one thread, before any hashing |
| sending QEMU's own stream to the destination | argued: a second page path, with no retry by range and no post-copy |
| **QEMU's own pre-copy, read locally as a list of pages** | chosen. It is the log on which `virsh migrate` rests. It costs one more read of the RAM, at about 4.5 GiB/s and 0.35 CPU-seconds a GiB over a Unix socket |

Digests make the first pass, so the log runs only from the last sweep on. [`WriteLog`](../src/programs/qemu/writes/write_log.h) needs only a monitor. [`Tracking`](../src/programs/qemu/writes/tracking.h) is a driver's use of it.
Nothing changed between agents, and a repeated `Track` is only a slow answer to the source, so the Spin model is as it was.

**Keeping QEMU from stopping the VM.** With a downtime limit of zero it stopped the VM after 0.13 s, and with `pause-before-switchover` after 0.2 s.
QEMU 10 waits for a `switchover-ack` that never comes. QEMU 7.2 has none, and gets an empty dirty bitmap that it counts as 16 MiB.

## The traps
| trap | cure | what else was considered |
| --- | --- | --- |
| QEMU waits for room in its stream inside an RCU section. One `device_add` then froze its main loop, and the VM's network, until reading resumed. | The reader never rests, and QEMU is paced by `max-bandwidth`. The stream is TCP over the loopback with `TCP_USER_TIMEOUT`, so the kernel ends it after 1 s unread. | Argued: pacing alone only delays a full buffer. `SO_SNDTIMEO` makes QEMU poll instead. An agent that kills a silent reader may be frozen with it. |
| QEMU 7.2's emulator loses writes: 5 of 15 copies differed. | It is never used as a log. | Sending every page twice cost 367 MiB for 182, and a wait of 1.19 s. |
| A completed migration has given the disks up, and QEMU 7.2 asserts against doing so twice. | A stop whose log fails gives the VM back, and stops it afresh without a log. | |
| Under QEMU 10, anybody's stop completes the log. | The disks are covered before the log starts, a VM that does not run ends the log, and `blockdev-set-active` takes the disks back. | Argued: under `pause-before-switchover` QEMU refuses `cont` until Ferry acts, so a frozen Ferry would hold the VM. |
| A `switchover-ack` or a limit of 1 ms that is left on keeps `virsh migrate` from converging. | QEMU's own settings are noted first. A keeper puts them back if `ferry-qemu` dies, and the next process does if the keeper dies too. | Notes alone need an agent that starts that next process. |
| The last list takes 0.25 s for each GiB. | QEMU catches up for at most 2 s before the stop, and has 3 s after it. | A shorter deadline would resend all of the RAM to save a second. |
| The first pass over 512 GiB takes minutes, and a `Track` gets 5 s. | A `Track` may answer "not yet". | Waiting only for each step's range would overlap the two passes. But an early handover sweeps only part of the image, and its stop would find no finished log. |
| The stream may hold what the parser does not know. | It refuses that. Capabilities that were left on are turned off meanwhile, and free page hinting rules the log out. After three failures the VM asks for post-copy. | |

Three more were found while this was built:

- **The dirty bits died with the agent and `ferry-qemu`.** An enrolled VM's move outlives both, and their successors got a blank page log. After the commit, every stale copy would have looked good. Such a page log now begins with every bit set.
- **QEMU 10.0.2's emulator ended** in each of three runs, with nodes of 63 and 129 MiB: `tlb_reset_dirty_range_all: Assertion 'block == qemu_get_ram_block(end - 1)' failed`.
  As its source is remembered, it passes an offset within the block for an address, and so protects the first block again whichever it has looked at. That would also lose writes to any later block.
  So without KVM the log is used only for one block of RAM that comes first. **The first guess** was the `xbzrle` that the same test had left on.
- **QEMU 7.2 stops the VM itself** if somebody raises its downtime limit, as `virsh migrate-setmaxdowntime` does. Ferry then runs it again.

**Two wrong guesses.** The parser first refused QEMU 7.2's advice of post-copy, which the ballast brings with it. And a move was meant to wait through a `virsh suspend`, but the agent aborts the move of any VM that can't move now.

**What is left.** A `ferry-qemu` that is frozen keeps the settings until it wakes or dies. A `virsh migrate` that begins in the milliseconds in which a log starts may get the log's settings.
QEMU 7.2 can't forget its mapping of bitmaps, so it is left with an empty one. The disks' covers stay until a `ferry-qemu` runs again.

**A review tried these, once each, and no VM was harmed.** The agent, the agent with `ferry-qemu`, and libvirtd were each killed at the stop and at the hold. libvirtd was killed as QEMU 7.2's ballast was lifted, and both of Ferry's processes after a split.
While the log ran, under both kinds of log, QEMU refused a hot-plug, a snapshot, a `save` and a live `dump`, and a `reset` aborted the move. A `save` also ends the log.
After a `virsh dump` that succeeded, QEMU's settings were not as before. Only `max-bandwidth` differed, which libvirt itself lifts: it does so too for a VM that has never had a log.

**The first scene for a late list was wrong.** It lowered `max-bandwidth` and waited for a backlog of 1 MiB. Once in three runs, on a very busy machine, the list came in time all the same, and the VM arrived whole.
The likely cause, which was not shown, is that QEMU sends a whole buffer in each tick at any limit. The scene now takes the list's link down just before the stop, and asserts what it did before.

## Going back to 0.4
An agent of 0.4 that finds no `ferry-qemu` makes a blank page log. After a hybrid commit it called stale copies good. [That bug's file](bugs/going-back-gives-stale-pages.md) has the cure, and two that were not taken.

## Against `virsh migrate`
Linux with Redis, 384 MiB, 200 Mbit/s, QEMU 10 under emulation. The two ways ran side by side, on a machine with about five runnable threads for each core.
The agents got their orders directly, with the default limit of 100 ms. `python3 -m bench.first_move` sets the same scene under a controller.

| fault in the pre-copy | way | runs | client's longest wait, s | the move, s | sent, MiB |
| --- | --- | --- | --- | --- | --- |
| a cut of 20 s | Ferry, handed over whole each time | 3 | 0.30, 0.36, 0.40 | 32.1, 31.9, 33.4 | 186, 194, 190 |
| | `virsh migrate` | 3 | 0.65, 0.95, 0.70 | 36.2, 36.3, 37.0 | 206, 220, 218 |
| the destination loses power | Ferry | 1 | 0.05, and the VM runs on | | |
| | `virsh migrate` | 1 | 0.03, and the VM runs on | | |

**Under a controller, with no mode named,** on 32 cores that did nothing else. The six rows ran side by side, three runs each, by `python3 -m bench.first_move FAULT --ways WAY`.
Its first run had crashed at its last step, for want of an argument. No client got a wrong answer.

| fault in the pre-copy | way | client's longest wait, s | the move, s | sent, MiB |
| --- | --- | --- | --- | --- |
| none | Ferry | 0.22, 0.29, 0.18 | 11.4, 11.6, 11.6 | 187, 187, 196 |
| | `virsh migrate` | 0.43, 0.37, 0.49 | 9.2, 9.1, 9.2 | 210, 188, 189 |
| a cut of 20 s | Ferry | 0.29, 0.16, 0.10 | 32.0, 31.5, 30.9 | 198, 190, 189 |
| | `virsh migrate` | 0.71, 0.38, 0.44 | 36.7, 36.6, 42.8 | 220, 205, 202 |
| the destination loses power | either | 0.01 in each, and the VM runs on | | |

So the client waits about half as long, but a calm move takes a quarter longer, counted over the whole command.
All of Ferry's moves were hybrid, but none was whole: the benchmark had left the lab's `--whole-handover-ms 0` in place. So these are not the figures of Ferry's defaults.

**With Ferry's defaults,** the same six rows ran on two cores each, of 32 on which about seven were busy. Every move of Ferry's that ended was whole, and no client got a wrong answer.

| fault in the pre-copy | way | client's longest wait, s | the move, s | sent, MiB |
| --- | --- | --- | --- | --- |
| none | Ferry | 0.29, 0.42, 0.28 | 11.4, 11.6, 11.4 | 188, 192, 188 |
| | `virsh migrate` | 0.57, 0.38, 0.52 | 9.0, 9.5, 9.4 | 188, 198, 196 |
| a cut of 20 s | Ferry | 0.32, 0.27, 0.23 | 31.5, 31.5, 31.2 | 189, 199, 198 |
| | `virsh migrate` | 0.50, 0.45, 0.43 | 36.3, 36.5, 36.3 | 199, 208, 209 |
| the destination loses power | either | 0.01 in each, and the VM runs on | | |

The client waits about 0.6 times as long as under `virsh migrate`, though Ferry's worst calm run was behind its best. A calm move still takes 2 s longer.
The waits are about 0.1 s longer than those of the split moves above, which is what a whole handover may take. But the two sets were not run in turn, and `virsh migrate` waited longer in calm moves too.

## Exactness
[The check](../tests/exactness/README.md) copies a VM with disk and network I/O by the log alone, and compares every page. The figures count the copies that differed.

| host | whole list | a pass left out | the last list left out |
| --- | --- | --- | --- |
| QEMU 10, emulated | 0 of 1,005 | 10 of 10, and some of 5 more | 5 of 5, and some of 2 more |
| QEMU 7.2 under KVM, on an emulated host with Linux 6.1 and vhost-net | 0 of 208 | 1 of 1 | not run |
| QEMU 7.2's ballast, emulated, with 8 KiB more RAM | 0 of 5 | some of 5 | some of 2 |
| QEMU 10, emulated, with RAM in a shared file (`--started`) | 0 of 20 | not run | not run |
| QEMU 7.2 under KVM, likewise | 0 of 15 | not run | not run |

The aim is 1,000 copies, with 200 of them under KVM. These runs have 1,025 under QEMU 10's emulator, and 223 under KVM.
**None ran QEMU 10 under KVM,** where that log later [ended a VM](bugs/libvirt-qemu-10-saves-a-vm-that-is-still-stopping.md), and is no longer used.
The 20 copies took 46 CPU-seconds with their boot, at a load of 300. By that, 1,000 copies under QEMU 10 cost at most 40 CPU-minutes, and can be shared among as many runs as there are cores.
Under KVM, runs of 6 and 12 copies took 107 and 206 CPU-seconds, and 76 and 140 s. So 200 cost about an hour of CPU, and 40 minutes in one run.

Under KVM three checks broke off, because one catching up took more than its limit of 33 s. That host was emulated on a very busy machine, and its last list alone took 1.7 s, against 32 ms without the nesting.
So it may only have been slow, but that was not shown. The limit is now 2 minutes, and 1 s more for each 64 MiB, and the failure says whether the first pass had ended. The 221 checks under KVM since then all ended, three of them at a load of 300.

## What real hardware must show
Before this log can replace the kernel's tracking on a qualified host:

- that copies are exact on Intel's processors, with a dirty ring, and with a VM inside the VM;
- how much it slows a guest as it splits huge mappings;
- how long each look holds QEMU's lock at 512 GiB, since QEMU looks without a pause while it hurries;
- that a guest which writes several GiB a second is stopped no longer than by a scan of page tables.
