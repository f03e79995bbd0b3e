# fleet-gauge-safe-in-mid-patch: an agent's gauge called its host safe to reboot while its patch command ran

**Fixed.**

**Found by.** A tester of [hosts-safe-in-mid-patch](hosts-safe-in-mid-patch.md).

**How it showed.** A roll was cancelled in mid-patch and its host was evacuated, or a backup from before the roll was restored. The API said no, but the gauge `safe_to_reboot` was 1. The status counted the host as safe, and `hosts?state=safe_to_reboot` listed it.

**Cause.** The patch locks were applied only to finished views of hosts. The cell's state machine, which writes the orders, counts and filters, did not know of them.

**Fix.** The leader tells the state machine which hosts are locked, before each poll and each listing. An otherwise safe host with a lock has the state `patching`, and its orders keep the gauge at 0. So do all orders of a new leader that has yet to read the locks. Until it has, which is normally before it has loaded its cell, its counts and lists go by the locks that its controller saw last.

**Test.** `gauge_says_safe_in_mid_patch`, alone and with `restore`.

**Cost.** The gauge goes to 1 only once the leader has seen the lock go. It may drop to 0 for a moment at a change of leader. No format has changed.

**Review.** A tester only read the change, and found no fault. An agent uses `roll_may_open` for nothing but the gauge, so setting it on every host of a new leader opens none.
A second tester, in one run, read the gauge, the counts and the filter 877 times in all while a cancelled roll's command ran on an evacuated host. Meanwhile the leader was crashed, the next was restarted, all three controllers were crashed, and so was the agent. None called the host safe, and all three did once the command had ended.
