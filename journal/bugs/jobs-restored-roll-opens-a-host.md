# jobs-restored-roll-opens-a-host: a paused roll from a backup opened a host that had been closed since

**Fixed.**

**How it showed.** A backup was taken while a roll waited for a host to be patched by hand. Later that host was evacuated for work with two reboots, and the backup was restored. The paused roll took the first reboot for its patch, and opened the host. The second reboot killed a guest. A backup from during the health command lifted a later cordon in the same way.

**Found by.** A tester of the operator's tools.

**Cause.** A restored job was paused, but a paused roll still finishes the hosts that it has taken down.

**Fix.** Until a restored roll is resumed, it takes no further step with a host that it was patching or checking, unless an operator says that the host is patched. Pausing or cancelling it does not count as resuming. A roll that is resumed does finish those hosts, since the operator has then said that its records hold. By reading, so does a roll on old disks that were put back without `ferry-store recover`, which nothing marks as old; that was not tried.

**Test.** `restored_roll_reopens_a_host`, also with `cordon` and with `cordon cancel`. Each failed in the one run without the fix, and passed 5 runs of 5 with it.

**Cost.** After a restore, those hosts stay out of service until the roll is resumed. If it is cancelled, they count as failed, and need an uncordon.

**Review.** By reading, a tester found that it holds for hosts that are being patched or checked, and that cancelling such a roll still reopens a host that the backup has as emptying. That proved true, and [is fixed](jobs-old-roll-opens-a-host.md).
