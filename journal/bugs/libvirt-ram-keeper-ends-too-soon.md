# libvirt-ram-keeper-ends-too-soon: the keeper of an enrolled VM's RAM ends at a declaration, and is not replaced

**Fixed.**

**Found by.** An independent check of the fixes for real VMs, by a model.

**Cause.** It lets go when the destination is declared dead, which may be wrong. And only a handover starts it.

**Fix.** It stays while the image is kept, and `ferry-qemu` replaces it within a second.

**Test.** `wrong_declaration_ends_a_ram_keeper` failed before the fix.

**Cost.** None.
