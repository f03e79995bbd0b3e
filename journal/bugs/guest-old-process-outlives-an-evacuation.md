# guest-old-process-outlives-an-evacuation: an evacuation completed before its last guest's old process had ended

**Fixed.**

**Found by.** The check of the promises (P58, seed 38111).

**How it showed.** A move completed, and its evacuation 10 ms later. The guest's stopped process was seen on the source 20 ms after that. It held no page that was needed.

**Cause.** The agent forgot a guest as soon as it had sent the signal that kills it, and so called its host empty.

**Fix.** A host says that it is safe to reboot only once each process that it has killed has ended, a real VM's QEMU included. It waits 30 s at most: a killed process never runs again, and if the kernel can't end it, only a reboot will. An agent that restarts in that moment does not wait.

**Test.** `evacuation_ends_before_the_old_process` holds the process at the start of its exit. It failed in its one run without the fix, and passed 5 runs of 5 with it, in each mode. No test holds a QEMU so.

**Cost.** A host is safe later by the time that its last guest's process takes to end.

**Review.** A tester ran 12 evacuations on real processes, each just after a deletion, half of those of a stopped process. Each ended within a second with no guest's process left, and the agents leaked no descriptor. Real VMs were not tried. By reading, an agent that restarts between the kill and the end no longer waits.

**Review.** A second tester held a real VM's QEMU at the start of its exit, on real agents, after its move from a draining host. Held for 5 s, the host was not safe until 0.06 s after the release. Held for longer, it was safe after 30.0 s. Each was one run.
