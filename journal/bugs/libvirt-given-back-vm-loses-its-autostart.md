# libvirt-given-back-vm-loses-its-autostart: an enrolled VM lost its autostart if its `ferry-qemu` died as it defined the domain again

**Fixed.**

**Found by.** An independent check of real VMs under faults, by a model.

**How it showed.** libvirtd restarted in a handover, and the move was aborted. `ferry-qemu` died between its define and the call that turns autostart on.

**Cause.** Only that process knew that the call was owed. The next one could not tell the domain from one whose autostart had been turned off.

**Fix.** A file in the guest's folder says so, from before the define until that call has succeeded.

**Test.** `given_back_enrolled_vm_loses_its_autostart` failed before the fix.

**Cost.** [The moment in which a `--disable` is lost](libvirt-autostart-gaps.md) then lasts until the next process has made that call.
