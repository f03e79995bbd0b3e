# libvirt-unchecked-cpu-is-refused: a VM was not created with a CPU model that libvirt would have started

**Fixed.**

**Found by.** Reading the code.

**Cause.** With `check='none'`, libvirt starts a model that the host has only in part. Ferry waived the further features of such a domain, but not those of its model.

**Fix.** It needs nothing of its first host's CPU, as was already so for an enrolled one. Its moves still go by the features that it got.

**Test.** `Cpus.AModelThatIsNotToBeCheckedStartsOnAHostThatHasItInPart` failed before the fix.

**Cost.** None.
