# libvirt-missing-guards-fail-open: hosts took VMs whose QEMU runs as root, and moved VMs under sanlock

**Fixed.**

**Found by.** A model that read the documents, which admitted both.

**Cause.** A QEMU that runs as root or as the agent's user can open its image again and hold its lock, which stalls its host's moves. And a move drops the version of a sanlock lease, so nothing would show that a third host had held it meanwhile. Ferry checked for neither.

**Fix.** Such a host offers nothing to real VMs, though those that it has can leave. A VM under sanlock can't move, and no host receives one. `vm-risks` allows either.

**What we did not do.** The version travels only in the cookie of libvirt's own migration, and no call gives it out.

**Test.** `missing_guard_fails_open` failed in both forms before the fix. No real sanlock has run.

**Cost.** A fleet with either must set `vm-risks` as it upgrades.
