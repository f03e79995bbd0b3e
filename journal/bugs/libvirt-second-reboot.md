# libvirt-second-reboot: a guest that had ignored one `virsh reboot` could be left off by a second

**Fixed.**

**Cause.** An enrolled VM [waits after a reboot that Ferry has missed](../running-domains.md), for 5 minutes from libvirt's note of it. libvirt writes that note only when its flag changes, so a second reboot was as old as the first.

**Fix.** Unless the note can be read and shows no reboot, the 5 minutes count from when Ferry began to listen. That applies only to a VM for which QEMU has ever raised ACPI's interrupt, as `info irq` shows: no other can have heard its power button.
Without that condition every VM would wait after its enrolment, since the packaged agent can't read the note.

**Cost.** A VM that has had a hot-plug, or any earlier `virsh reboot`, waits 5 minutes after its enrolment.

**Test.** `test_so_does_a_second_reboot_of_which_libvirt_makes_no_note`. It runs without KVM.
