# libvirt-enrolled-at-home-is-only-presumed-lost: a VM that died with its host was said to be probably where it was

**Fixed.**

**Found by.** A tester of recent fixes, by reading.

**How it showed.** A running domain was enrolled on its own host, and waited for its next start. That host lost power. The VM was only `presumed_lost`, for good, with the reason that it was probably where it had been (P30).

**Cause.** [An earlier fix](libvirt-waiting-enrolment-is-lost.md) took every enrolment that waits for one whose domain is elsewhere.

**Fix.** `ferry-qemu` no longer says that it awaits a domain which the host's libvirt runs under a QEMU of its own. It still says so while that domain has a job, such as a migration, and while libvirtd is down, since it then can't know.

**Test.** `domain_enrolled_at_home_dies_with_its_host`. It failed its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** libvirt is asked about such a domain every second, where it was every ten. By reading, one that is shut down or migrated away in the last seconds before its host dies is called lost.

**Review.** On real processes, in one run, a tester suspended the domain, and restarted the agent and the controller, before the host lost power. The VM was called lost.
