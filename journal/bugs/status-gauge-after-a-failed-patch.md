# status-gauge-after-a-failed-patch: an agent's gauge called its host safe to reboot in the middle of a flash

**Fixed.**

**Found by.** A tester of [an earlier fix](status-safe-before-a-roll-opens.md).

**How it showed.** When a roll was cancelled while its patch command ran, the agent's gauge `safe_to_reboot` went to 1, though the API said no. It did so too when the command had failed. No guest was there, but a reboot could have left the host unable to boot.

**Cause.** The API calls no host safe that has failed in a roll. The leader's orders kept the gauge at 0 only while a roll might open the host.

**Fix.** The orders keep it at 0 for a failed host too.

**Test.** `gauge_calls_a_failed_host_safe`, alone and with `failed`, failed before the fix, and each passed 5 runs of 5 after it.

**Cost.** None. The orders' field `roll_may_open` now says more than its name does.

**Review.** A tester followed both cases with a restart of the agent, a restart of the controller, a cordon, an uncordon and another cordon, once each. Three seconds after each step the gauge was 0, and the API said that the host was not safe. No step reached a host that the API called safe, so the gauge's return to 1 was not seen.
An evacuation or a restore in mid-patch did raise the gauge: see [that review](hosts-safe-in-mid-patch.md).
