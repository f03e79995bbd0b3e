# libvirt-dry-run-misses-a-namesake: a dry run counts on a host that will refuse the VM for a namesake

**Open.** No VM is harmed.

**Found by.** An independent check of [the fix for namesakes](libvirt-namesake-is-destroyed.md), by a model.

**How it shows.** A VM is deleted, and created again elsewhere with a new UUID. The first host keeps the old definition, and so refuses the new VM. A dry run fits, but the job can't move the VM there until somebody runs `virsh undefine`, as the refusal says.

**Cause.** A host reports only its active domains, so the planner does not know of that one. In 0.4 the move destroyed it, which was worse.

**Test.** `deleted_namesake_blocks_an_evacuation` is expected to fail. The lab's Linux guests take their UUIDs from their names, so the chaos scenarios no longer make such a namesake. Take that out of `tests/lab/linux/tenants.py` with the fix.
