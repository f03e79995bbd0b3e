# libvirt-long-xml-silences-a-host: a VM with more than 1 MiB of XML had its host's reports refused

**Fixed.**

**Found by.** A tester, by reading. Its developer then showed it on real processes.

**How it showed.** `virsh define` gave a VM a description of 1 MiB, and the VM was then moved. The leader refused its host's reports, aborted the move because "r0h0 went silent", and tried again.

**Cause.** An offered VM's XML travels in its host's report. The leader had a limit on it, and the agent had none.

**Fix.** The agent has the same limit. It aborts the move, and gives the true reason.

**Test.** `long_xml_silences_its_host`. It failed 2 runs of 2 without the fix, and passed 5 runs of 5 with it.

**Cost.** None. Such a VM could not move before either.

**Review.** A tester read it, and the two limits agree. They are for each VM, and the sum for many such VMs that leave one host at once was not checked.
A tester later moved a VM on real processes with descriptions of 100,000 and 900,000 bytes, which arrived whole. With 1,048,000 bytes the move was aborted with the true reason, and the VM moved once that was shortened. A host with 34 VMs of 1,000,000 bytes each was evacuated, with no move aborted. How many of them were offered at once was not recorded.
