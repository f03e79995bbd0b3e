# libvirt-crash-leaves-a-phantom-domain: a crash of libvirtd as it starts a new VM leaves a paused domain for ever

**Open.** No VM has run, and nothing is lost. That host can't create the VM again, and is not safe to reboot.

**Found by.** Trying the twin of [a phantom copy](libvirt-crash-leaves-a-phantom-copy.md).

**Cause.** The same, but the job that libvirt keeps is that of a start. It is libvirt's own defect, and nothing in it depends on Ferry.

**What failed.** `virsh destroy` and `virsh domjobinfo` both time out on that job, and the calls that end a migration apply to no other job.
The way out is to remove `/run/libvirt/qemu/NAME.xml` and restart libvirtd, which the agent has no right to do.

**Test.** `libvirtd_crash_leaves_a_phantom_copy create` is expected to fail.
