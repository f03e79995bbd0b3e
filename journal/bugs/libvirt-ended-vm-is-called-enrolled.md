# libvirt-ended-vm-is-called-enrolled: `ferry vm enrol` said "enrolled" of a VM that had just shut down, and enrolled nothing

**Fixed.**

**Found by.** A tester, in 1 run of 5. Its developer then showed it on demand.

**How it showed.** An enrolled VM was shut down, and at once enrolled again, without being deleted. The command said "enrolled" and exited with 0, though no host waited for the domain.

**Cause.** The request was the same as the first, so the API answered with the first one's guest. The command took every state but `failed` for a success, even `shut_down`.

**Fix.** The command exits with 1 for a guest that has shut down or is lost. If it is given an earlier guest that is said to run, it waits up to 10 s for another state, since a shutdown takes a moment to reach the leader.

**Test.** `ended_vm_is_said_to_be_enrolled`. It failed 3 runs of 3 without the fix, and passed 9 runs of 9 with it.

**Cost.** A repeated enrolment can take 10 s longer. If the leader still shows the VM as running after that, the command says "enrolled", as before.

**Review.** A tester read it, and found no gap but the one under its cost.
A tester later enrolled a VM again on real processes, once for each case: just after destroying it while suspended, while panicked, or while its agent was down for 15 s, and after a reboot had ended its enrolment. Each time the command failed, and did not say "enrolled".
