# Attacks from outside

*2027-01-04*

An independent check of version 0.2, by someone who wrote none of it. The attacks came from reading the code for what no
test did, and ran on real processes, on a busy 32-core machine. Each fault that was fixed has a test and a row in
[bugs-found.md](bugs-found.md). [A second attack](operators-and-firmware.md) followed.

## Faults found and fixed
| attack | what happened |
| --- | --- |
| A link is slow or lossy for 12 to 15 s, and heals | The guest got about one page a second for over 10 s more. It now has its pages within 3 s, and bulk transfer is at full rate within 8 s |
| A real VM's disk path names another file on the destination | The move completed, and the VM ran on the wrong disk |
| QEMU hangs | The VM was shown as running |
| A guest's socket is removed, and its agent restarts | The live guest was called dead, and its host was safe to reboot |
| A source's model guest hangs, and then its agent restarts | The move could not resume until the guest answered |
| The source's QEMU is killed while the VM is split | The VM was lost, although the agent still mapped the whole image |
| A guest's whole folder is removed, and its agent restarts | The agent did not know of the guest, so a split guest was lost |
| Firmware hangs guests, and does not kill them | The canary passed, and every host was patched |
| A host echoes orders that were never given | It ended each term of its cell, and 23 of 40 reads failed |
| A host invents a move from another host | That host's evacuation never ended. After an election it did not even begin |
| A host invents guests | There was no limit: 90,000 were stored as lost within 15 s. A leader now takes 4,096 from one host |
| A `DELETE` by name is delayed until the name is used again | It deleted the new guest. Since then a `DELETE` must give the guest's id |
| A host claims to wait for a guest that then dies | The loss was not reported |
| A host claims a higher term, or false orders | It could still end its cell's term once a minute. It now needs a later leader's signature |
| A host claims an image of a guest that is being deleted | The guest stayed in the list |

## What held
- **Both networks, in both modes,** with pages flowing again within 1 s: a black hole on the fallback network, on both, or in one
  direction; one that opens during a cut, at the handover, or before both agents crash; a cut at the handover; hung streams on both;
  a link that flaps three times a second; a source that crashes on the fallback network.
- **Real VMs, in both modes:** the destination's QEMU or `ferry-qemu` killed at the handover; either QEMU stopped there; a source wrongly called dead.
- **About 85 moves of model guests and Linux VMs,** each through up to four random crashes, cuts, resets, black holes, aborts or
  stopped processes. Every guest's memory was right.
- **A host's key:** a flood of pings, false terms, old images, invented moves away from itself, and a false namesake.
- **Operators:** both hosts of a split guest declared dead, with every program restarted; a lost guest's name used again before its
  host returned; a roll submitted again after a bad canary; a leader that died or froze while the canary's guests died.
- **[The audit](../tests/audit/README.md)** in hybrid mode (seed 2701, 116 faults, 10,473 requests) and with the drills (seed 2702,
  162 faults, 9,162 requests), for 3 minutes each. It switches a roll's guards off, and has no real VMs or fallback network.

## The repeat
All 84 attacks were run again at `6814385`, after the fixes and the renaming. 75 held, and the other 9 were the cases that
were then open. Two more audits held every check: hybrid mode (seed 2703, 111 faults, 10,378 requests) and the drills (seed 2704, 142 faults,
9,553 requests). A third, in post-copy mode with the budgets across cells built in, held too (seed 2705, 74 faults). After the worst of the path faults, pages flowed again within 1.3 s.
