# suite-scenes-share-a-core: two scenes loaded the same core, and one failed

**Fixed.**

**Found by.** CI, which refused `7c57dfa2` for it.

**How it showed.** The hybrid case of `overworked_pair_resumes_late` had 19 of 20 moves still stuck after 30 s. That is what its form with `PARTS=80` is expected to show.

**Cause.** Each of that script's four cases chose a core at random, and they run side by side. So about one suite in eleven put a case that must pass on the core of the one with 78 busy loops. Its agents then had a hundredth of a core, and not a twentieth.
CI kept no record of the cores. We put two such cases on one core on purpose, and both tries gave the same picture: 19 and 20 moves late, the last after 30 s.

**Fix.** A scene that loads a core takes it under a lock for the whole machine (`tests/bugs/own_core.py`). So do the two that starve one thread. No limit, load or wait changed.
The repeats also showed [a bug in Ferry](transport-late-host-keeps-a-hung-stream.md), which would have failed the same case now and then.

**Test.** Those cases, ten times each, and side by side.
