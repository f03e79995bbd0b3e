# status-patching-with-guests: after a restore, a host with guests was listed as patching

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** A restored roll found a host at its level, and waited to check it. The host had guests, and was shown as `patching`. The runbook said to reboot the hosts of that list (P21).

**Cause.** Every host that a roll was checking was shown as `patching`.

**Fix.** One that has guests is shown as `cordoned`. The runbook now also says to ask `ferry host safe-to-reboot` first, since an empty host stays in that list during its health command.

**Test.** `host_with_guests_is_listed_as_patching` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** None.

**Review.** A developer who did not write the fix tried to break it, only by reading. It held.
