# libvirt-unheard-reboot-pins-a-vm: an enrolled VM that rebooted while libvirtd restarted could never move

**Fixed.** Found by an independent check of [another fix](libvirt-slow-reboot-stays-off.md), by a model.

**Cause.** That fix holds a VM until its reset, and an enrolled VM's events are lost while libvirtd is down.

**Fix.** The wait becomes 5 minutes again once libvirt's note shows no reboot. An agent that can't read the note does that after any gap in the events, so a guest that is slower still could be moved too soon. The packaged agent [can now read it](libvirt-missed-reboot-holds-too-briefly.md).

**Test.** `unheard_reboot_pins_an_enrolled_vm`, whose agent is root. It failed 8 times of 11 without the fix.
