# guest-second-run-untold: a guest ran on both hosts, and its move stayed `completed`

**Fixed.**

**How it showed.** A guest was resumed on its source when its destination had every page, and that news was still on its way. It made about 400 steps there. The move stayed `completed`, and no event said `ran_twice`.
The source kept an image that nothing freed, so its evacuation never ended, and its reason advised deleting the healthy guest.

**Found by.** A tester of the core. It is a hole in the fix of [B2](B02-resumed-source.md), whose `late` case crashes the source's agent first.

**Cause.** A connected source notices the run at once, takes the guest for lost, and keeps the image. The leader took only a source's *completion* for news of a second run.
And the source's `SourceGone` made the destination erase its proof, which alone could free that image.

**Fix.** That `SourceGone` says that the image is kept, so the destination keeps its proof, the leader relays it, and the source completes with its reason.
The leader also shows `ran_twice` as soon as it has both the destination's completion and the source's loss with that reason, since the source may never get to complete.

**Test.** `second_run_is_never_told` runs in both modes, and there is a unit test in `end_test.cc`. The case failed in post-copy before the fix, and then passed 5 runs of 5.
So did its variant `far` in hybrid mode, which has a round trip of 1 s in place of a hold point; it takes 85 s, and is not in the suite. No test has a source that dies between its two outcomes.

**Cost.** `SourceGone` has a new field, `keeps_image`.

**Review.** A tester tried it on real processes: it held through a leader's restart or absence, a crash of either agent, and the source's reboot.
