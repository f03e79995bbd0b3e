# libvirt-unheard-power-off-is-lost: an enrolled VM that powered off while libvirtd was down was called lost

**Fixed.** Found by an independent check of enrolled VMs, by a model.

**Cause.** QEMU's event was lost, and libvirt's own reason, `shutdown`, was not believed, since a signal gives that reason too.

**Fix.** It is believed for an enrolled VM if no event told of another cause. A QEMU that a signal ends does not wait for libvirtd to come back, so libvirt calls that a crash.

**A second window.** A full run of the suite failed this test once. `ferry-qemu` had reconnected in the 70 ms before the new libvirtd ended QEMU, and took the event of that signal for another cause.
A signal from libvirt's own daemon now counts as none.

**Test.** `enrolled_vm_that_powers_off_unheard_is_lost`. Its `listening` holds that window open, and failed before the second fix.
