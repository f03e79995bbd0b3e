# libvirt-save-loses-the-definition: a handover during `virsh save` removed the domain's definition from every host

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** A handover came due while libvirt was saving the VM. The move gave way, but `virsh list --all` was then empty on both hosts.

**Cause.** The source undefined the domain before it looked for a job. That call waited for the save, and then removed a domain that was off.

**Fix.** The source looks for a job first. If the domain is gone after the undefine all the same, it is defined again at once.

**Test.** `move_undefines_a_vm_that_is_being_saved` failed 4 runs of 4 before the fix.

**Cost.** Two more calls to libvirt before each stop.

**Review.** A tester tried it on real processes: a `save` that waited out a refused handover kept the definition.
