# libvirt-enrolled-old-machine-never-moves: an enrolled VM of the machine type 2.3 could not move

**Fixed.** Found by an independent check of enrolled VMs, by a model.

**How it showed.** The enrolment and the dry run passed. Each move then stopped the VM, and failed with "Unknown savevm section type 7". The VM ran on at its source. `virsh migrate` moved it.

**Cause.** Ferry writes the head of an enrolled VM's saved state itself, and always wrote a configuration section and a section's footer. QEMU turns both off for machine types up to 2.3, and then can't read them.

**Fix.** `Blocks` asks the source's QEMU which of the two it sends, and writes only those. A refusal at enrolment would have been as short, but would have left such a VM on its host.

**Test.** `enrolled_old_machine_never_moves`, and a unit test of `Blocks`.
