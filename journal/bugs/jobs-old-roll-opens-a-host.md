# jobs-old-roll-opens-a-host: a roll on an old store opened a host that an evacuation had closed since

**Partly fixed.**

**Found by.** A tester of [an earlier fix](jobs-restored-roll-opens-a-host.md).

**How it showed.** A roll with no patch command waited for a host, and ended. The host was later evacuated for work with two reboots, and the store's disks went back to that wait. The roll took the first reboot for its patch and opened the host, so the second killed a guest (P14, P83). A restored roll did the same once it was resumed.

**Cause.** A roll that found its host safe in another boot than its record's took that boot for its own.

**Fix.** With no patch command, a roll calls a host safe in one boot only. So a leader that finds it safe in another, under an earlier leader's record, fails the host, which stays closed.

**What is left.** If the old store comes back only after that first reboot, the host is closed and has rebooted, exactly as after the roll's own patch, and it is opened. The order that a host names as its latest closing can't tell the two apart, since an ordinary election renews it too. A host would have to count on its disk how often it was opened, and the record keep that count; that change of the protocol has not been made. By reading, a roll with a patch command patches such a host again, and then opens it.

**Test.** `old_roll_reopens_an_evacuated_host` failed before the fix. It passed 5 runs of 5 after it, also with `resume`. With `late` it shows what is left.

**Cost.** That host is no longer shown as safe, and needs a retry or an uncordon.

**Review.** A tester tried to break its latest fix by reading, and it held.
