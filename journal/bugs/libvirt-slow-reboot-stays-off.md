# libvirt-slow-reboot-stays-off: a VM that took over 5 minutes to obey `virsh reboot` was moved, and stayed off

**Fixed.** Found by an independent check of real VMs, by a model.

**Cause.** Only the source's libvirt knows that it owes a reset. Both drivers gave every press of the power button 5 minutes.

**Fix.** One function, for both, reads libvirt's note at the press. For a reboot the VM stays until it has been reset. An agent that can't read the note goes by whether it was written just before the press.
To carry the reset along was argued, and not built: a wrong guess would restart a VM that was told to shut down.

A reboot that Ferry has missed altogether, as one from before an enrolment, still holds the VM for only 5 minutes.

**Cost.** A VM that ignores `virsh reboot` can't move until it restarts or gets `virsh reset`, as its reason says.

**Test.** `slow_reboot_stays_off`, and `pending_reboot_test.cc`.
