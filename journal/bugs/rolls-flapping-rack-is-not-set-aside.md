# rolls-flapping-rack-is-not-set-aside: a roll began hosts in a rack that was known to flap

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** The rack had no patched host yet, or the leader had changed.

**Cause.** Only patched hosts noted their rack's outages, and only in the leader's memory.

**Fix.** The hosts of an unpatched rack note them too, and each host's record says that it is set aside.

**Cost.** Such a rack waits for five calm minutes, and a new leader starts those again.

**Test.** `flapping_rack_is_not_set_aside`, and `Evidence.ARackThatFlapsBeforeItsPatchIsSetAsideEvenByTheNextLeader`.
