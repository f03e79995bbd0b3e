# jobs-old-roll-opens-a-host: a roll on an old store opened a host that an evacuation had closed since

**Fixed.**

**Found by.** A tester of [an earlier fix](jobs-restored-roll-opens-a-host.md).

**How it showed.** A roll with no patch command waited for a host, and ended. The host was later evacuated for work with two reboots, and the store's disks went back to that wait. The roll took the first reboot for its patch and opened the host, so the second killed a guest (P14, P83). A restored roll did the same once it was resumed.

**Cause.** A roll that found its host safe in another boot than its record's took that boot for its own.

**Fix.** With no patch command, a roll calls a host safe in one boot only. So a leader that finds it safe in another, under an earlier leader's record, fails the host, which stays closed.

**What was left.** If the old store came back only after that first reboot, the host was closed and had rebooted, exactly as after the roll's own patch, and it was opened. Only the store knew that an operator had closed it. Two twins had that cause too. A tester of the operator's tools found that a new roll opened such a host after a restore. And a lead from an earlier review proved true: cancelling a restored roll or evacuation lifted a later cordon.

**The second fix.** Each cordon and evacuation gets a date, `closed_at`, which rises whatever the clock does. The leader stores it and then tells the host, which keeps it until it is opened, on its disk if it was called safe. A leader that first hears a host with a later date than its record's cordons it, and says why. No job opens a cordoned host.

**What it does not cover.** A cordon that never reached its host is lost with the store. So is that of a host which reboots without having been called safe. An agent of an earlier build keeps no date, and is treated as before. A roll still patches a host that it finds closed in this way, as it does any evacuated host.

**Test.** `old_roll_reopens_an_evacuated_host` failed before the first fix, and passed 5 runs of 5 after it, also with `resume`. Its `late` form, `new_roll_opens_an_evacuated_host_after_a_restore`, and `old_job_lifts_a_later_cordon` with and without `roll`, each failed without the second fix, and passed 5 runs of 5 with it. `old_job_lifts_a_later_cordon control` shows that a cordon which was lifted does not come back.

**Cost.** A host that the first fix fails is no longer shown as safe, and needs a retry or an uncordon. After the store is lost, a host that was being evacuated needs an uncordon even if the evacuation is submitted again and cancelled. Orders, reports, the file `closed` and a host's record have a new field.

**Review.** A tester attacked the first form of the second fix on real processes, and found two faults, each in 3 runs of 3. An uncordon that was given after a restore, while its host was off, was acknowledged and then undone by the host's older date; that had worked before. And an evacuation that was submitted while its host was unheard hid a lost cordon, so cancelling it opened the host.

**The third fix.** An uncordon is now dated too. An evacuation is dated only once its host is heard, for which the record has the field `awaits_date`. `uncordon_after_a_restore_is_dropped` and `later_job_hides_a_lost_cordon` each passed 5 runs of 5 after that.

The tester read the change for the dropped uncordon and the hidden cordon, and ran each scene once more. Both held.

**Review.** A developer who did not write the third fix tried to break it, only by reading. It held. If the leader's clock is behind the host's date, an uncordon after a restore is still undone, but the host then stays closed, and an event says so.
