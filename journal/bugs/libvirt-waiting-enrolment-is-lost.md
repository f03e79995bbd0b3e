# libvirt-waiting-enrolment-is-lost: a running VM is announced as lost if the host that it is enrolled on reboots before it arrives

**Open.**

**Found by.** A tester of the clients and connectors.

**How it showed.** A domain ran on one host, and was enrolled on another, which rebooted before `virsh migrate`. Ferry showed it as `lost`, with a critical concern, and it ran on (P30). Delete it, and enrol it again.

**Cause.** A guest that only waits for its domain is reported as stopped, so it is on record like one that has an image.

**Attempt.** None was made: it was found in the last hour. Calling such a guest `failed` would hide a real loss if the domain had arrived just before the reboot, so it needs a state of its own.

**Test.** `waiting_enrolment_is_called_a_loss` is expected to fail.
