# B38: a new leader showed a silent host with no guests, and left it out of jobs that had a selector

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** `ferry hosts`, `safe-to-reboot` and the question that `declare-dead` asks all said "0 guests" of a host that ran three. Going through the other readers of a report found a twin: a job with a selector left out any host that its leader had not heard, and completed.

**Cause.** Both read the last report to this leader, and there was none.

**Fix.** Without a report, a host's guests and memory are counted from the records, and the command says "on record". A host's record now keeps its labels, so a selector picks a silent host as before. If a host has never been heard, and its labels would decide, the job is refused with 409. The other readers were checked: each either runs only for a reachable host, or takes the safe side.

**Test.** `silent_host_is_listed_as_empty` and `selector_leaves_out_a_silent_host` each failed before the fix, and passed at least 5 runs of 5. `ASilentHostIsShownWithItsRecordedGuestsAndLabels` is the unit test.

**Cost.** A listed host that has never reported blocks jobs whose selector may pick it, until it reports, is declared dead, or is left out by name. A host's record has a new field.

**Review.** On real processes, a tester moved guests to and from a host, deleted one, cut the host off and restarted the leader twice. Its guests and memory were shown rightly, and an evacuation waited for it. Selectors were not tried.
