# libvirt-managed-save: a VM was started beside an old managed save of itself

**Fixed.**

**Found by.** A developer who read the code of real VMs, and then proved it on running processes.

**How it showed.** A VM was ended by `virsh managedsave`, created anew on another host, and moved back. libvirt still had the old memory, and the domain's next start there would have restored it over disks that had changed. Nor could the VM leave again, since libvirt won't undefine such a domain. `ferry vm create` on the first host did the same.

**Cause.** Ferry starts a domain from its XML, which ignores a managed save and leaves it in place.

**Fix.** A host refuses to create or receive a VM while its libvirt has a managed save under that name, and names the command that removes it. Enrolling the domain and starting it is still the way to restore one.

**Test.** `vm_runs_beside_its_managed_save`, and its variant `create`. Both started the VM before the fix. The harmful restore itself was not run.

**Cost.** Such a host can't take that VM until an operator has decided.

**Review.** A tester tried the same name with another UUID, and that was refused too.
