# libvirt-guest-aborts-its-own-move: a guest that set its clock aborted its own move

**Fixed.** Found by a model that tried public reports of bugs in libvirt and QEMU against Ferry.

**How it showed.** Under `<clock offset='variable'>`, a guest that kept setting its clock had 18 moves aborted in 90 s.

**Cause.** libvirt writes the new offset into the live XML, and the source took any difference from its offer for an operator's change.

**Fix.** The source compares a second digest, which leaves out what a guest can set: its clock's offset, CD trays, the state of channels and a card's current address. The VM's state carries the digest of the offer, as computed before, so an older destination agrees.

**Cost.** As under `virsh migrate`, the destination's live XML shows the offered offset until the guest next sets its clock. The clock itself comes with the devices' state.

**Test.** `guest_that_sets_its_clock_never_moves`, and `domain_xml_test.cc`.
