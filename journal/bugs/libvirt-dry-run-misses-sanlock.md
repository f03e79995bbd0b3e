# libvirt-dry-run-misses-sanlock: a dry run counted on a host that refuses VMs under sanlock

**Fixed.**

**Found by.** An independent check of the fixes for real VMs, by a model.

**Cause.** Only the destination knew of [its setting](libvirt-missing-guards-fail-open.md).

**Fix.** It is an offer of the host, and a need of the VM.

**Test.** `dry_run_misses_a_host_that_refuses_sanlock`.

**Cost.** Such a VM goes to no host of 0.4.
