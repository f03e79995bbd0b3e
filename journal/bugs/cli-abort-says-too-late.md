# cli-abort-says-too-late: `ferry migration abort` said that the guest had been handed over, of a move that was aborted or lost

**Fixed.**

**Found by.** A tester, in passing. A developer then showed it on real processes.

**How it showed.** The source had committed unheard, and the destination obeyed the abort. The command exited with 1 and said that it was too late, and the move was then aborted (P35). It said the same when the source lost its power before any handover.

**Cause.** It stopped waiting at any state after `preparing`, and took all but `aborted` for a start on the destination.

**Fix.** It waits until the move has ended or is in `postcopy`. It says so if the guest is lost, and exits with 3 if the move is no longer listed.

**Test.** `abort_says_it_was_too_late`, with `refused` and with `lost`. A move that is no longer listed has no test.

**Cost.** If the abort meets a handover and the move then pauses, the command waits for the path to heal, or for `--timeout`, which it lacked though cli.md says that this limits any wait.

**Review.** A tester aborted a move whose source was frozen before the handover and cut off from its destination, in one run. With `--timeout 3` the command stopped after 3 s, with 5. Without it, it outlasted a restart of the controller, and exited with 0 and `aborted` once the source was back. In another run the handover had been recorded: the command exited with 4, and the move completed.
