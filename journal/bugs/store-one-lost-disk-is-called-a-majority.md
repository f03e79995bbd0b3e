# one-lost-disk-is-called-a-majority: one lost disk kept the store down, if a power cut came while another member caught up

**Fixed.**

**Found by.** An independent check of the store, by a model.

**How it showed.** `status` said that a majority of the disks were gone, though two of three were sound, and the advised `recover` lost nothing.

**Cause.** The rejoin left two voters. The last of them went on alone only if it had never stopped, and a learner's disk counted for nothing.

**Fix.** That voter also goes on after a restart, if a majority of the members have a sound log of the store, and no disk shows a write beyond its own. That is the evidence on which every other restart rests.
If the learner has copied nothing yet, the members still wait for `recover`, and now give the true reason. Nothing on the disks then tells a sound voter from an old one, and `disk_lost_while_a_member_catches_up old` demands that the store waits for the second.

**Test.** `one_lost_disk_is_called_a_majority`, and `Heir.MayHaveRestartedIfALearnersLogBearsItsOwnOut`.

**Cost.** If one disk is lost, the other voter's is old, and the learner's is no newer, the store now goes on from the old one. It did so already when all three voted.
