# B4: a cancellation reopened a host that had been called safe to reboot

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A host was evacuated and called safe. Its agent and the leader restarted, and before the agent was back another job on its rack was cancelled. The host took guests, and its reboot killed them.

**Cause.** A new leader has an empty report of a host that it has yet to hear, and took that for "not safe".

**Fix.** The rework of 0.3 had already fixed it. A cancellation, a skip and a halt reopen a host only if `may_be_in_patch` is false, and that is true of every host that this leader has not heard. This round only added the tests.

**Test.** `cancel_reopens_a_safe_host` fails at `1594943`, and passed 5 runs of 5. `Verdicts.ACancelDoesNotReopenAHostThatThisLeaderHasNotHeard` is its unit test.

**Cost.** A host that is silent when its evacuation is cancelled stays cordoned until an operator uncordons it.

**Review.** On real processes, with the safe host's agent down and a new leader, a tester cancelled a roll, skipped the host in another, and cancelled evacuations, one after a further election. The host stayed closed, and refused a guest each time.
