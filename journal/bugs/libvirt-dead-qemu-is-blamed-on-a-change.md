# libvirt-dead-qemu-is-blamed-on-a-change: a destination whose QEMU had died refused the VM because "the domain has changed"

**Fixed.**

**Found by.** An independent check of real VMs under faults, by a model.

**Cause.** `drives::top_nodes` gave an empty list if QEMU did not answer, and that differed from the list of the offer.

**Fix.** It fails instead, and the reason is QEMU's end. A source and an enrolled VM had the same comparison.

**Test.** `dead_qemu_is_blamed_on_a_change` failed before the fix. It kills a destination's QEMU that has yet to read that very question. The sources' twins have no test.

**Cost.** None.
