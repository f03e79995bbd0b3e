# store-copy-and-its-source-wait-for-each-other: a member that had copied damage, and the damaged one, waited for each other

**Fixed.**

**Found by.** A tester of [B13](B13-damaged-disk-passes-for-sound.md)'s check of a copy, which caused it.

**How it showed.** In a store of five, a member joined and copied one with a flipped bit. That one then found its damage and stopped. Neither voted again, so one more failure would have stopped the store. No answer was wrong.

**Cause.** The learner copied again only if every listed voter differed from it, and the stopped one was silent. That one could not rejoin, since there can be only one learner.

**Fix.** A learner also copies again if no voter agrees with it and a majority of them differ. It never votes on that ground. It copies again only once, so if the second copy fares the same, it waits as before.

**Test.** `copy_and_its_source_wait_for_each_other` failed its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** One more copy of the store in that case.

**Review.** A tester only read the change, and found no fault. The new verdict never leads to a promotion.
A second tester restarted a member of a sound store of five under load, and froze another for 8 s a second later, three times in one run. No copy was doubted, all voted again, and none of 1,835 confirmed writes was lost. That run had no damage.
