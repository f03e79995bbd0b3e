# libvirt-waiting-enrolment-is-lost: a running VM is announced as lost if the host that it is enrolled on reboots before it arrives

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** A domain ran on one host, and was enrolled on another, which rebooted before `virsh migrate`. Ferry showed it as `lost`, with a critical concern, and it ran on (P30).

**Cause.** A guest that only waits for its domain is reported as stopped, so it was on record like one that has an image.

**Fix.** Its host reports that it waits, and the leader records that. If such a guest goes, it is only `presumed_lost`, no job counts it as a loss, and its reason says what to do. Calling it `failed` would hide a real loss if the domain had arrived just before the reboot.

**Test.** `waiting_enrolment_is_called_a_loss`. It failed its one run without the fix, and passed 5 runs of 5 with it. The unit test `AnEnrolmentIsOnlyPresumedLostUntilItsDomainHasCome` adds changes of leader, and a domain that has come.

**Cost.** A new field in a guest's status, condition and record. A VM that dies after its arrival, but before any leader has heard of that, is only presumed lost. The concern for a presumed loss is critical too, and its general advice speaks of silent hosts.

**Review.** A tester tried to break the fix, only by reading, and found that it reaches too far. A running domain may be enrolled on its own host, and then waits for its next start. If that host loses power, the VM really dies. It is now only `presumed_lost`, no job counts it, and its reason says that it is probably where it was. And a backup from the time of the wait gives that same reason for a VM that came afterwards, and died with its host before any leader heard of it again. The first [was shown, and is fixed](libvirt-enrolled-at-home-is-only-presumed-lost.md). The second was not tried: its state is right, and its reason sends the operator to look.
