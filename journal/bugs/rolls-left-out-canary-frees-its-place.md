# left-out-canary-frees-its-place: a second canary was patched while the first was down

**Fixed.** Found by the simulator's new rule for canaries, in one seed of 30,000.

**How it showed.** A host that was down for its patch claimed to keep the image of a lost guest. The roll patched a second host at once.

**Cause.** A roll leaves out hosts that are quarantined or keep only such images. It made an exception for one that was soaking, but not for one that was still down.

**Fix.** Any host that is unproven keeps its place.

**Cost.** None.

**Test.** The simulator's check "one canary", with `--policies`. It has not been shown on real processes, where it takes a lying host.
