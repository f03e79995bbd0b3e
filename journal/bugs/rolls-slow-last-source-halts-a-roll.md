# rolls-slow-last-source-halts-a-roll: a small roll halted for a slow source that was its last unpatched host

**Fixed.** Found by a model, by reading, and then shown on real processes.

**How it showed.** The sound destination failed as "much slower than before".

**Cause.** The source had no unpatched host to send its test to, and no guest may go to the patch in a hold. Only eight quick hosts for each slow one lifted that hold.

**Fix.** Where no unpatched host could take a test, one quick patched host is enough, if a guest fits between it and the slow one. A first draft wanted one for each slow host, and failed `Elections` when the source had fed two. The host that seemed slow is still timed with a guest from a patched host, and fails if it is slow then.

**Cost.** If the destination really is slow, the last host may get the patch before that shows. A canary has no quick host beside it, so a roll of two hosts still halts. So does one with no room for that test, since slow firmware would pass.

**Test.** `slow_last_source_halts_a_roll`, and `SlowSources.OneThatIsTheLastUnpatchedHostIsToldFromASlowDestination`.
