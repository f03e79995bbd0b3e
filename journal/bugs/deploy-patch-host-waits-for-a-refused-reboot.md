# deploy-patch-host-waits-for-a-refused-reboot: after one refusal of its reboot, `patch-host` waited until its time limit failed the host

**Fixed.**

**Found by.** An independent check of the operator's tools, by a model. From systemd 257 an inhibitor binds root too, and apt holds one while it runs dpkg.

**Cause.** The script took every failure of that step, but for a VM on the host, for a reboot that had begun.

**Fix.** It repeats the step until it succeeds. Each try looks for a new boot, and for VMs, first.

**Test.** `patch_host_waits_for_a_refused_reboot` failed before the fix. Its systemd is a stand-in.

**Cost.** None.
