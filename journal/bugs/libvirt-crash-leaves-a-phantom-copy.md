# libvirt-crash-leaves-a-phantom-copy: a crash of libvirtd as it started a waiting copy left a paused domain for ever

**Fixed.**

**Found by.** An independent check of real VMs under faults, by a model.

**How it showed.** The host refused that VM from then on, and was never safe to reboot.

**Cause.** libvirt does not reconnect to a domain whose saved status has no process id. It keeps that domain, and its job, which makes `virsh destroy` time out.

**Fix.** `ferry-qemu list-domains` looks once at each new libvirtd. It ends the incoming migration of each domain of Ferry's whose status has no process id, and libvirt then forgets that domain.
It needs the right to read libvirt's status files, which today's `libvirt.conf` gives.

**What is left.** [A domain that was not a waiting copy](libvirt-crash-leaves-a-phantom-domain.md). And such a copy's blank TPM is not erased, since its keeper had yet to start.

**Test.** `libvirtd_crash_leaves_a_phantom_copy` failed before the fix.

**Cost.** One more connection to each host's libvirtd, and one call a second on it.
