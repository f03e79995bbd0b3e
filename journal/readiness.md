# VMs that can't move, and the report that finds them

## The problem
Of 26 shapes of VM, 15 failed, and `ferry enrol --dry-run` had passed 13 of those. One VM with a local disk stalled a roll through 51 aborted moves.
Now the same roll patches the other hosts. The host of a VM with a local disk holds its place for 35 s, through 10 aborted moves (one run, on a machine with a load of 300).

## When a refusal is lasting
| option | why not, or why |
| --- | --- |
| A cause of its own for each lasting refusal | It would act after one move. But `ferry-qemu` ends with only a sentence, older agents would never send the code, and libvirt's own refusals have none. |
| Three failures | The first three tries take about 2 s, so a restart of libvirtd could have a VM shut down. |
| **Three failures to start or load, over 30 s** | It needs nothing of agents. Each of those hosts is then left out, so that a fault of one host is not taken for the guest's. |

Five hosts speak for a cell, or a guest would be tried on hundreds.

The first design followed the policy after those 30 s, and left out any host that had failed. A review found two faults in that:

- **A bad patch could hide.** A canary that refused its only two guests was left out for them, so no guest suited it, and it would have passed empty. A policy could then have shut those guests down for the same patch.
  Now nothing is left out until a sound host has failed too: one that lacks the patch, or that runs a guest with a proven one. Only such hosts count among the five.
- **An outage looked lasting.** The simulator's seed 7054 fills a disk for 35 s, and the job gave up. Storage behind a switch may be away for 180 s.
  Now the host gives up its place after 30 s, but the policy waits for four minutes, with a try after each doubling of the time. Only a local disk, which the census shows, decides after 30 s.

The evidence belongs to one job, so that an operator who has mended the cause need not wait. It is not stored: a new leader learns it again in 30 s.

A roll still follows policies only once its other work is done, since that work may make room. So a skipped host is known late.

## Unknown domains
They follow the same policies. But a domain that was never enrolled has no labels, and would fall through `tier=gold` to a last policy that shuts it down.
So `command` needs the labels of a failed enrolment, or selectors that its name decides. Skipping and waiting harm no VM, and need neither.

## The two commands
They are scripts, and no part of the leader, since they need libvirt's credentials for every host. The leader only suggests a destination.
The notice is kept in the domain's metadata, since the next run may be on another controller.
The start is a command of its own, since a patch command runs while its host is still closed, and `ferry vm enrol` needs one that is in service.

## The report
| option | why not, or why |
| --- | --- |
| Send each domain's XML to the leader | The XML has secrets, and many checks look at the host's files. |
| Order each host to inspect its domains when somebody asks | It needs a new order and a wait for 6,000 answers, and one hung mount delays the whole report. |
| **Each host inspects by itself, and its census has the verdicts** | The report is a list of hosts, with the paging that lists have. A verdict may be five seconds old. |

The inspection calls the functions that an enrolment and a move's regular look call. It leaves out those that need QEMU's monitor, since libvirt taints a domain for good at the first such command.

A move proves that storage is shared by a lock on each disk, which takes a pair of hosts. The report compares an id of each folder instead, which can be wrong both ways, so it is only a sign.

**6,000 hosts take 1.1 to 1.2 s,** against a goal of a minute. That is `python3 -m bench.control_plane.readiness`, on 32 cores that did nothing else: one fleet of hollow hosts in 12 cells, with about 40,000 domains, asked three times.
Each report named exactly the three domains in ten that had an obstacle. A dry run of `ferry enrol all` took 3.2, 3.2 and 3.4 s. While idle, the controllers used 2.7 cores together and the store 0.6. The largest controller peaked at 318 MiB.

## Local disks and the canary
Three failed starts in a row fail a patched host, and a host's three VMs with local disks would do that to a sound canary.

| option | why not, or why |
| --- | --- |
| Don't count such a VM's failures | This was the first design. But the sign may be wrong: a host may serve its folder to others, and a patch may have unmounted it. The evidence against that patch would be thrown away. |
| Never move such a VM | A wrong sign would then keep a VM from moving that used to, and its policy might shut it down. |
| **Send it to no host that a roll has patched** | Every failure counts, as it always did. Other hosts may still try it. |

The sign must hold on a host whose patch is not in doubt, and no host may mount that path from a server. So in a cell of two hosts such VMs still fail the canary.
So do three VMs that fail for a cause that no census shows. Both halt the roll, which is the safe side.

## What the first runs found
- The agent dropped its host's storage from each census, so the report found no local disk. The leader's tests had made their own censuses.
- The report foretold no split before an enrolment, passed two domains of one name, and kept its verdicts for ever if an inspection hung.
- Four odd names, with quotes, a comma, Chinese letters and 99 bytes, went through enrolment, three moves, agents' crashes, a managed save, a restart, a release and two migrations by libvirt. One had a TPM.
- **Not explained:** in one of nine rolls of real VMs, with a soak of 2 s, a leader's crash and a load of 300, the roll ended by saying that no patched host had carried guests, though two could move.
  Its events were not kept. A guess is that both guests' libvirt was slow to answer for those 2 s, so that none suited the canary.

## QEMU's namespace
A list of harmless arguments would never be complete, since most options of QEMU can name a file. So a host accepts the whole namespace as one risk, or none of it.
The risk is among a VM's needs and a host's offers, so the planner sends such a VM only to hosts that accept it.

## Names
| option | why not, or why |
| --- | --- |
| Let a guest have any name | Names are in URLs, selectors and stored keys, and an older leader would refuse the whole guest. |
| Rename the domain | libvirt can't rename one that runs, and its orchestrator would lose it. |
| **Make the guest's name from the domain's, and keep both** | Only the agent and `ferry-qemu` need libvirt's. An older destination refuses the VM before it stops, since its XML has another name. |

The limit of 99 bytes is that of a census, which must fit in one packet. KubeVirt's longest names have 127.

## Idle VMs
A guest with `huge_pages` takes all of its memory as it arrives, and every enrolled VM had them.

| option | why not, or why |
| --- | --- |
| Let each destination decide | Both sides of a move go by one spec, and older agents would disagree. |
| Never give an enrolled VM huge pages | Every VM would run slower after its move, in fleets that have the memory. |
| **Give it none if a host of its cell overcommits** | It needs no change to the protocol. An idle VM of 512 MiB arrives with under 128 MiB. |

That does not change the mode of its first move. Its later ones from a host that overcommits are post-copy unless that host's kernel can track writes, since QEMU's dirty log would fill it.

A first move reads each page of the VM's own QEMU, so it calls none a hole by a guess. An independent try filled 30,000 scattered pages of an idle VM of 512 MiB, each beginning with zeros, which the survey of its data does not count.
It moved four times, through a reset, two agents' crashes and a cut. Each time every page above 16 MiB was compared and was right, and the VM had 117 MiB.

## Cached disks
There are two dangers: a long flush while the VM is stopped, and old data in the destination's cache.

| option | why not, or why |
| --- | --- |
| Keep the mode, and trust QEMU to drop the destination's cache | libvirt does. But the kernel may keep a page that is being read, and each kind of storage would need its own proof. |
| **Drain the source's cache, and arrive without one** | The destination is then like any that Ferry has had. The VM loses its host's cache until its next start, which may slow its disk. That is not measured. |

The test gives each host a FUSE mount that never drops what it has read, and keeps each write until it is flushed. The destination's is full of old data, and a Linux guest checks what it reads.
[The stock hosts](stock-hosts.md#both-releases-with-first-moves-by-pre-copy) do the same on NFS. RBD, block devices and other shared file systems stay refused until they have a test.

An independent review changed four things:

| what it found | now |
| --- | --- |
| **The destination kept its old pages.** The VM did not read them, but its next start would, as its definition keeps the mode. QEMU drops them only for a VM that arrives with a cache. The new test showed that. NFS hides it, since it checks a file at each open. | The destination drops them once it has loaded the VM. |
| The cache was flushed at the offer and before the stop. Argued: after a long pre-copy, a guest that seldom flushes would have too much left, at every try. | It is flushed each second in between. |
| The last flush had to take under 100 ms, so argued, no busy VM on slow storage could move. | Under 500 ms. |
| A failed flush at the offer was forgotten, and some storage reports a lost write only once. | It aborts the move. |

It also refused the file systems that no test has had, and kept such VMs from hosts that would refuse them.

**Tries to break it.** Seven busy Linux VMs with small pages, a cached qcow2 and a checkpoint each moved twice, under both QEMUs. Two had their disks in a pool.
Each move met a cut, an agent's crash, a frozen host, or a lock that made its destination refuse the state. No guest or client found anything wrong.
For four of them, a full backup from before the moves and an incremental one from after them together equalled the disk.

## Checkpoints
`virsh migrate` moves such a VM, and leaves its checkpoints behind. Ferry puts their records into the offer, where a change aborts the move as any other does.
They are in the digest too, so an older destination refuses the VM. The records are in no file of Ferry's, so a destination that fails just after the handover loses them, though not their bitmaps.

## Shapes
Under QEMU 10, **25 of the 26 shapes move,** there and back, where 11 did. The hosts allowed QEMU's namespace and an IOMMU, and had a pool for the four shapes with local disks. Nothing was made for those on the destination beforehand.
The other has virtio-mem, which is refused with a reason that misleads: that its memory is no multiple of 2 MiB. Two more shapes moved, which are not among the 26: a UEFI VM, and one with a QXL card under QEMU 7.2.

Three of the first 22 tries had failed, with "the guest does not answer its agent", and the load or a mixed build was blamed. That was a wrong guess. Two shapes failed so again in the run of all 26, and [the cause](bugs/libvirt-dirty-log-floods-libvirtd.md) was Ferry's. Each has moved 24 times of 24 since the fix.

## The report's time
    /usr/bin/python3 -m bench.control_plane.readiness

| hollow hosts, with 6.7 domains each | the report, s | an enrolment's dry run, s | the machine's load |
| --- | --- | --- | --- |
| 500 in one cell | 0.21; 0.20; 0.20 | 0.56 | 110 |
| 600 in 12 cells | 0.52; 0.84; 0.40 | 1.6; 2.2; 1.9 | 260 |

**6,000 hosts are not measured.** In three tries at loads over 100, the leaders never heard all of them at once. By proportion the report would take 2 to 8 s.
Hosts that tell of a libvirt and its domains cost the idle controllers 0.4 cores for 500, against 0.2 for hosts that have neither.

## The roll
    /usr/bin/python3 -m bench.first_weekend

Seven running Linux VMs of mixed shapes are on four hosts with 200 Mbit/s, under QEMU 10's emulator. One has a snapshot, and can't move. A switch reboots for 25 s in the first move.
In two runs, at a load of 80, the roll ended by itself after 85 and 84 s, with three hosts patched and no wrong answer. Of nine moves, eight and seven were whole.
The clients of five VMs waited at most 0.61 and 0.76 s. The VM with two vCPUs moves by post-copy, as its emulator's log misses writes, and its client waited 2.3 and 2.7 s.
Three later runs, at loads of 150 to 236, ended by themselves after 80, 81 and 85 s, with three hosts patched and no wrong answer. In each, eight of nine moves were whole, and one attempt was aborted by the reboot.
The clients of those five VMs waited at most 1.6, 1.9 and 1.8 s, and that of the sixth 2.3, 2.6 and 2.7 s. No run has had quiet cores.
Three earlier runs had whole handovers off by mistake. They took 83 to 95 s, and the longest wait was 3.7 s.
