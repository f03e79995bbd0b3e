# libvirt-namesake-is-destroyed: a move undefined another domain of the same name, and overwrote its UEFI variables

**Fixed.**

**Found by.** A check of Ferry against public reports of other systems' bugs, by a model.

**How it showed.** A host kept a domain `web` that was off. Another VM of that name was moved there, and the first lost its definition and its variables. And a VM that arrived where an old definition of it had a snapshot gained that snapshot, and autostart.

**Cause.** `make_way()` undefined any namesake that named `ferry-emulator`, whatever its UUID, and ignored an undefine that failed.

**Fix.** Only a definition with the VM's own UUID gives way, and the move is refused if that can't be removed. A creation is refused for a namesake too, as `virsh define` is. A domain that is renamed keeps its file of variables, so that file is compared with every other domain's.

**Test.** `move_destroys_a_namesakes_definition` and `vm_inherits_from_a_stale_definition` failed before the fix. `test_libvirt_namesakes` adds a creation, and a renamed domain.

**Cost.** To create a deleted VM again on the same host, its XML needs its old `<uuid>`, or the old domain must be undefined first. A destination lists its domains before it starts the copy of a VM with UEFI.
