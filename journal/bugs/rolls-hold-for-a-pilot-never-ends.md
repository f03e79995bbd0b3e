# rolls-hold-for-a-pilot-never-ends: a hold for another roll's host never became a halt

**Fixed.** Found by an independent reading of the promises, by a model (P84).

**How it showed.** A host with the same patch from an earlier roll was silent. The roll stayed `running`, and did nothing, for ever.

**Cause.** A hold became a halt only by failing one of the roll's own hosts.

**Fix.** The roll halts once such hosts, or other rolls, have held it for its patch deadline without a break, and for at least `--stuck-after-s`. That is the longest for which a host of its own can hold it. A new leader counts from nothing.

**Cost.** Such a roll must be resumed, where it went on by itself.

**Test.** `hold_for_a_pilot_never_ends`, and `OtherRollsHosts.AHoldForOneBecomesAHalt`.
