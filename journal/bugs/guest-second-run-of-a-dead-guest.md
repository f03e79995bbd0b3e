# guest-second-run-of-a-dead-guest: a guest that had run twice was never said to have, if it died before its source was heard

**Fixed.**

**Found by.** A reader of the code. Its developer then ran it.

**How it showed.** A guest was resumed on its source when its destination had every page. It then died, was deleted, or lost its host, before the source was heard. Its move stayed `completed`, and no event told that its disks may have had two writers (P111).

**Cause.** The proof of completion went with the guest, so the source was told that its destination was dead. It ended the move with that reason, and said nothing of the mark on its image.

**Fix.** Such a source gives both reasons. The leader then calls a completed move `ran_twice`, and announces it, even if the destination lost power before it could end the move, or told an earlier leader.

**Test.** `second_run_of_a_dead_guest_is_never_told`, in four forms. Each failed in its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** None.

**Review.** A tester read the change, ran nothing, and found no fault.

**Review.** A second tester ran the test's four scenes on real processes with nobody resuming the guest, and none told of a second run. With the resume, and a restart of the leader both before and after the source was heard, the move stayed `ran_twice` with one event, whether the guest was killed or deleted or its host lost power. Each was one run, with model guests.
