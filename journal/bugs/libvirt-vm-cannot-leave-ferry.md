# libvirt-vm-cannot-leave-ferry: no command released a running VM, and one that libvirt had migrated could not be enrolled again

**Fixed.** Found by a model that ran Nova 26 on the lab's libvirt.

**How it showed.** After `virsh migrate`, the guest was `shut_down`, and `ferry enrol` said "there is already a VM". A VM that had been restarted in mid-roll failed the roll.

**Cause.** A leader knew a domain only by its name and its host.

**Fix.** A guest's record has libvirt's UUID. `ferry release` and the enrolment of strays are in [leaving-ferry](../leaving-ferry.md).

**Test.** `vm_cannot_leave_ferry`, `jobs/domains_test.cc` and `host_release_test.cc`.
