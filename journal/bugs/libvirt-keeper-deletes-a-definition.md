# libvirt-keeper-deletes-a-definition: an enrolled VM lost its definition if its `ferry-qemu` died in a handover while libvirtd was down

**Fixed.**

**Found by.** An independent check of real VMs, by a model.

**How it showed.** The move was aborted, and the VM ran on as a transient domain, without its autostart.

**Cause.** The keeper took a failed connection for the domain's end, and removed the definition that had been set aside.

**Fix.** `libvirt::look_up()` is the only lookup by name. It gives the domain, its absence, or a failure, and nothing is removed on a failure. The keeper waits until libvirt answers, and leaves the pin if its undefine fails. A failure to count snapshots, checkpoints or managed saves no longer counts as none.

**Test.** `keeper_deletes_an_enrolled_vms_definition` failed before the fix.

**Cost.** A keeper lasts for as long as libvirtd is down.
