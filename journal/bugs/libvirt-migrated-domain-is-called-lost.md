# libvirt-migrated-domain-is-called-lost: a VM that `virsh migrate` had taken away was called lost when its old host died

**Fixed.**

**Found by.** Reading, after [an earlier fix](libvirt-enrolled-at-home-is-only-presumed-lost.md).

**How it showed.** An agent was down, `virsh migrate` took its VM to another host, and the first host rebooted. The VM ran on, and was `lost`.

**Cause.** The leader went only by the last report of the VM's own host.

**Fix.** Such a VM is only `presumed_lost`, and says why, if another host of its cell runs an unknown domain with its name and UUID, which libvirt says came by a migration. A death that its own host has reported stands.

**What is left.** Ferry can't know of a shutdown that the host had no time to report, or of a migration to a host outside the cell. libvirt forgets how a domain came once it has been suspended. A leader that never heard the old host lacks the UUID. These are still called lost.

**Test.** `migrated_domain_is_called_lost`, alone and with `enrolled`, failed before the fix. With `namesake` or `booted` the VM must be lost.

**Review.** An independent check, by a model, found that the first fix also doubted the loss of a VM that had been booted afresh elsewhere. That is why libvirt is asked how the domain came.

**Cost.** The leader looks through its hosts once for each real VM that dies with a host. A host with a stolen key that knows a VM's UUID can turn that loss into a presumed one.
