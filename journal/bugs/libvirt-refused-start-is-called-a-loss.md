# libvirt-refused-start-is-called-a-loss: an enrolled domain whose start was refused was shown as lost

**Fixed.**

**Found by.** A tester, in passing. A developer then showed it on demand.

**How it showed.** A running domain was enrolled, was given more memory with `virsh setmaxmem --config`, and was shut off. Its next start was refused, since Ferry had reserved the old size.
The guest became `lost` or `presumed_lost`, though no VM had died (P30), and its enrolment was over.

**Cause.** `ferry-qemu` ended whenever `ferry-emulator` gave up, and its agent reported that as a death.

**Fix.** An enrolment waits for the next start, as it does after a migration that fails. The start is still refused, since a guest's size is fixed for life, and the refusal now says what to do.

**Test.** `start_that_fails_ends_an_enrolment` failed its one run without the fix. It then puts the old size back, and its form `again` enrols the domain anew with the larger one. Each passed 5 runs of 5 with the fix.

**Cost.** The memory stays reserved until the domain starts or the guest is deleted.

**Review.** A tester had the start refused four times, killed and restarted the agent and libvirtd, and had it refused again, in one run. The guest was still `stopped`. With its memory put back it started, and then moved to another host. A changed count of vCPUs was not tried.
