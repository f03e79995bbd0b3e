# libvirt-dry-run-misses-a-namesake: a dry run counted on a host that would refuse the VM for a namesake

**Fixed.**

**Found by.** An independent check of [the fix for namesakes](libvirt-namesake-is-destroyed.md), by a model.

**How it showed.** A VM was deleted, and created again elsewhere with a new UUID. The first host kept the old definition, and so refused the new VM. A dry run fitted, but the job could not move the VM there.

**Cause.** A host reported only its active domains, so the planner did not know of that one. In 0.4 the move destroyed it, which was worse.

**Fix.** A census lists the name and UUID of every domain. A host that has a VM's name under another UUID is of a kind that can't take that VM, so dry runs, rolls and making room all know. A job that waits names the host and the command.
A dry run asks such a host afresh, so it sees a `virsh undefine` at once. A creation chooses such a host last.

**What failed.** At first the leader refused a creation there. But a census can be 0.3 s old, so a script that undefined the domain and then created the VM would have been refused.

**Test.** `deleted_namesake_blocks_an_evacuation` and `RealVms.AHostThatKeepsANamesakeIsNotChosenUntilThatIsGone`. The lab's Linux guests have random UUIDs again.

**Cost.** About 50 bytes of each report for each domain. Beyond some 500 domains a host lists no more, and the planner then learns of a namesake from the refusal.
