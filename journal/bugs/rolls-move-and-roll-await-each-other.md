# rolls-move-and-roll-await-each-other: a roll and a move of a `never_canary` guest waited for each other

**Fixed.** Found by the simulator, as soon as it drew policies.

**How it showed.** A `migrate` job's guest had room only on a canary, and waited for it to pass. The roll waited for that guest, before it ended an empty soak or emptied its host. Neither job ever ended.

**Cause.** A guest of another job was taken to be one that might yet try the canary. And a canary that had failed was awaited as if its roll still tried it.

**Fix.** Such a guest no longer holds up an empty soak, and counts when the roll decides that a canary's room is needed. No job waits for a failed canary. A move to a named canary gives way to its host's job.

**Cost.** None.

**Test.** `Soaks.ARollAndAMoveThatAvoidsItsCanaryDoNotWaitForEachOther` and `Soaks.NoMoveWaitsForACanaryThatHasFailed`.
