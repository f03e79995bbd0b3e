# deploy-patch-host-fails-a-host-that-is-stopping: the example `patch-host` failed a host that was rebooting as asked

**Fixed.**

**Found by.** A reading of the script, by a model.

**Cause.** A reboot can break the connection that asked for it, so that step is tried again. It first looks for VMs, and a libvirt that is stopping does not answer.

**Fix.** The step does nothing on a host that is already stopping.

**Test.** `patch_host_reads_two_boot_ids stopping` failed before the fix. Its ssh, systemd and virsh are stand-ins.

**Cost.** An operator who has copied the example must copy it again.
