# jobs-upgrade-tolerates-failures: a roll that 0.2 had begun went on past failed patches

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** A roll of 0.2 allowed three lost guests and no failed patch. It was resumed after the upgrade, and flashed four hosts that each failed (P69, P99).

**Cause.** `max_failed_hosts` had taken the number that `max_lost_guests` has in 0.2's stored jobs.

**Fix.** It has a number of its own, so such a roll tolerates no failed host.

**What it does not cover.** The upgrade gives each agent a new incarnation. So a host that such a roll had already patched fails as if it had rebooted by itself, and the roll halts. Finish or cancel rolls before upgrading from 0.2.

**Test.** `Rolls.TheLimitOfLostGuestsOfAnOlderRelease…` reads that field. The tester's scene on 0.2's programs failed 3 runs of 3 before the fix, and passed its one run after it.

**Cost.** A roll that an earlier draft of 0.3 stored loses its `max_failed_hosts`, which becomes 0.

**Review.** A developer who did not write the fix tried to break it, only by reading. It held.
