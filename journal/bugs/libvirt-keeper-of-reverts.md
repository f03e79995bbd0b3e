# libvirt-keeper-of-reverts: the keeper of reverts let a VM start without an enrolment

**Fixed.** These three came with [that keeper](libvirt-revert-to-another-size.md), or were missed by it.

**Found by.** An independent check of the fixes for real VMs, by a model.

| how it showed | cause | fix |
| --- | --- | --- |
| After `virsh destroy`, a prompt `virsh start` worked. With the keeper paused, two hosts ran the VM | The keeper polled, and took any new run for a revert | It ends at libvirt's event for any other stop. After a pause or a lost connection, it accepts only the run that it knew |
| A VM that was enrolled as it ran was ended by a revert to a snapshot from an earlier time under Ferry | It had no keeper | Its enrolment starts one, if it has snapshots |
| If the keeper was killed, the VM's memory counted as free, and it could not be enrolled | Only the keeper's socket showed that the VM had RAM of its own | QEMU's own arguments show that |

**Test.** `reverted_vm_starts_without_an_enrolment`, `revert_of_an_enrolled_vm_ends_it` and `dead_keeper_strands_a_reverted_vm` each showed its bug.

**Cost.** A revert fails, and leaves the VM off, while its keeper is dead or paused. That is the safe side.
