# libvirt-reboot-stays-off: a VM that moved after `virsh reboot` stayed off

**Fixed.**

**Found by.** A developer who read the code of real VMs, and then proved it on running processes.

**How it showed.** A VM was told to reboot, and was moved while it shut down. On its new host it powered off, and Ferry showed it as `shut_down`.

**Cause.** Without a guest agent, libvirt reboots a VM by pressing its power button and resetting it once it is off. Only the source's libvirtd remembers the second half.

**Fix.** A VM whose power button has been pressed can't move until it has been reset, or for 5 minutes, since a guest may ignore the button. One that takes longer than that to shut down can still be left off.

**Test.** `rebooting_vm_is_left_off`. Before the fix the VM stayed off.

**Cost.** A `virsh reboot` or `virsh shutdown` that the guest ignores delays its move by 5 minutes.

**Review.** A tester did this after the destination had been prepared. The move was aborted, and went through later.
