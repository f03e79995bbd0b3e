# anothers-selector-fails-a-job: a job failed for lack of room, by another job's `--to-hosts`

**Fixed.** Found by the simulator's new rule for "fits nowhere", in about one seed of 2,500.

**How it showed.** Two jobs wanted one guest, and the `--to-hosts` of one had no room. The other failed too, beside an empty host. So an operator could not move by hand a guest for which a rescue was waiting.

**Cause.** A guest has one plan, and each job read it as its own. [An earlier fix](jobs-job-gives-up-for-anothers-destination.md) covered only a named destination, and only for the job of the guest's host.

**Fix.** A plan names its job. It decides nothing for another job that has more hosts to choose from. A rescue that has given up on a guest, and waits by its policy, lets a move have it.

**Cost.** The second job waits until the first has ended. At first a move then waited for its guest's own host, which a roll was emptying, and that roll for the move. An independent check of the fix, by a model, found that. No job now waits for the host of one of its guests.

**Test.** `job_gives_up_for_another_jobs_selector`, `move_and_roll_await_each_others_room`, and `OtherJobs.OnesSelectorFailsNoOther`.
