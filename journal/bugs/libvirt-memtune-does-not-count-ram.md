# libvirt-memtune-does-not-count-ram: a domain's `<hard_limit>` leaves its RAM out under Ferry

**Open.** Found by a review of the design, by a model.

**Cause.** The kernel charges a page of a tmpfs to whoever first allocates it. That is the agent, which reserves the image. So libvirt's cgroup counts only QEMU's other memory, and a QEMU that leaks may take the whole limit beside its RAM.

**What bounds the harm.** The RAM has a fixed size, is counted in `memory-mib`, and is never swapped. So no host gives it out twice.

| option | why not |
| --- | --- |
| lower the live limit by the RAM's size | That changes the XML, so it would be lowered again at each move, and would kill the VM after a release or a `virsh migrate` |
| allocate the image within the domain's cgroup | libvirt makes that only as it starts QEMU, after the reservation. A limit under the RAM's size would then kill a VM in mid-move, since an image can't be swapped |
| refuse a limit that is under the RAM's size | It is honest for those few VMs, but strands them in an evacuation, and does nothing for the usual limit, which is above that |

**Test.** None. libvirt also raises QEMU's limit on locked memory to the `<hard_limit>`, which the lab may not do, so such a domain does not start there.
