# The harder target: a fleet as it really is

Ferry met its first target with model guests on sound links. The next is the same job, and the same number, on this fleet. The shares are proposals, since no census was found.

| | the target | [the scenario](../scenarios/disks/whole-fleet.json) |
| --- | --- | --- |
| fleet | 6,000 hosts and 40,000 VMs, 90% full | 12 hosts and 108 guests of 32 MiB, 90% full |
| VMs | already running under stock libvirt | models |
| disks | 30% have local disks, of about 1 TiB | 32 have 32 MiB |
| writers | 2% write faster than their link | two write 1.5 times as fast |
| unmovable | 5% | five, on two hosts, by a policy with `skip_host` |
| hosts and links | slow hosts, tenants on half of each link, narrow uplinks, 10 ms | two hosts at half speed, a tenant's flow on each link for half of the time, uplinks of two links for three hosts, 10 ms |
| faults | five switch reboots an hour, of 25 to 180 s | two, of 25 and 45 s, and a leader's crash |

    ./dev lab run scenarios/disks/whole-fleet.json --keep DIR && ./dev lab time DIR

## One run
It ran on 32 cores that other work kept 96% busy, with a draft of 0.5 that still had the trials of hosts' links. All six promises held. The roll took 517 s, with 102 moves and three aborts, all in a switch's reboot.
A guest lost 0.146 s on average, 0.044 s at the median and 2.17 s at worst.

| it is met when | this run | met? |
| --- | --- | --- |
| Every host is patched with no operator and no VM lost, within twice the least time that the links and the room allow. | Ten hosts were patched, and the other two skipped by their policy. No guest was lost. The time was 2.3 times the limit below, or 1.8 times with both reboots added to that. | nearly |
| A running VM whose writes its link can outrun fares no worse than under `virsh migrate`. | The scenario has only models. | not measured |
| A guest that its link can outrun is never split. | One of 100 such moves was split, and lost 1.96 s. Its first pass ended after a third of its pages, though it wrote only 25 pages a second. It had a disk, and had moved before. The cause is not known. | no |
| A heavier writer loses at most twice what its link forces, plus 0.5 s. | The two lost 1.32 and 2.17 s. Their 32 MiB need 1.3 s of a free link, so the bound is about 3.2 s. | yes |
| A cut makes a disk's copy repeat at most 16 MiB. | Not counted here. A move that is aborted because its destination is silent starts from zero. | not measured |
| Every VM that can't move is named before the roll, and holds up only its own host. | `/v1/readiness` named all five, and only their two hosts were skipped. | yes |

**The limit.** The 89 guests have 2,848 MiB, and their 27 disks hold 648 MiB. The free room is that of 1.33 hosts' guests, and tenants leave each link 100 Mbit/s. That gives 220 s, and a patch takes 5 s.
`./dev lab time` gives 60 s, since it leaves out the disks and the tenants, and lets two hosts send.

**Where the time went.** One host was emptying at a time. It was sending for 62% of that, paused by a fault for 15%, holding a prepared move for 18%, and without a move for 5%.
