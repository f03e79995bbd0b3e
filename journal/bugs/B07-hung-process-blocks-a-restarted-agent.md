# B7: a restarted agent could not take charge of a guest whose process hung

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** In four ways. At the handover, a healthy guest stayed stopped on its source, and was lost once the hung process was killed. A split guest got no page. A whole one could not be deleted. And one that had been frozen and reported lost was woken, and made thousands of accesses.

**Cause.** A new agent waited for the guest to hand over its descriptors, unless the guest was leaving. In the hope of an answer it sent SIGCONT to any split guest. Nor was it recorded that the guest had been seen to run, without which a move does not finish.

**Fix.** After a second without an answer, the agent takes the guest's files through `/proc` and its userfaultfd with `pidfd_getfd`. The control block records what else it needs: the image's address, which descriptor that is, and that the guest has run. A guest that never answered any agent is treated as still starting, so it can be refused or deleted. An orphan stays frozen until its source answers.

**What was tried.** Where the kernel forbids `pidfd_getfd` (Yama's `ptrace_scope` at 2 or 3, which is not Debian's setting), a guest that has not started is refused, and a split one still waits for its process. We tried to open the userfaultfd through `/proc`, as the other files are: that fails with `ENXIO`, and an `O_PATH` descriptor of it can't be read. Writing pages to the image is not enough, since a blocked vCPU is released only through that descriptor. So each agent now forks a keeper, a small process that holds a copy for the next agent. Tracing is needed only if that was killed too. The test kernel has no Yama, so `split yama` refuses the call by a seccomp filter.

**Test.** `hung_process_blocks_a_restarted_destination` (also `split`), `hung_guest_cannot_be_deleted_after_a_restart` and `lost_guest_runs_after_an_agent_restart`. Each failed as above before the fix, and passed 5 runs after it, in both modes where a guest moves. `test_guest_mishaps.py` adds a frozen orphan whose source returns, a guest that never answered, and a real VM whose `ferry-qemu` hangs.

**Cost.** Each host has one more process. The control block has four more fields, within the format that is new in this release. A guest's process lets any process of its own user trace it, as far as Yama is concerned.

**Review.** A second reader followed a hung guest through each phase, and found nothing.
