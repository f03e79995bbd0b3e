# libvirt-dry-run-misses-sanlock: a dry run counted on a host that refuses VMs under sanlock

**Fixed.**

**Found by.** An independent check of the fixes for real VMs, by a model.

**Cause.** Only the destination knew of [its setting](libvirt-missing-guards-fail-open.md).

**Fix.** It is an offer of the host, and a need of the VM.

**A gap in that fix.** A new VM was reported as running before `ferry-qemu` had first looked at its domain, and so without that need. A dry run in that moment fitted, which failed the test once under load. Such a VM now waits for that look.

**Test.** `dry_run_misses_a_host_that_refuses_sanlock`, also `slow`.

**Cost.** Such a VM goes to no host of 0.4.
