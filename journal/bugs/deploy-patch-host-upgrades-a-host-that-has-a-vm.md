# deploy-patch-host-upgrades-a-host-that-has-a-vm: the example `patch-host` upgraded a host on which a VM had started

**Fixed.**

**Found by.** An independent check of the store and the examples, by a model.

**Cause.** It looked for VMs in a step of its own. An upgrade whose connection failed was tried again without that look, however much later.

**Fix.** Each try of the upgrade looks first, in the same command.

**Test.** `patch_host_upgrades_a_host_that_has_a_vm` failed before the fix.

**Cost.** An operator who has copied the example must copy it again.
