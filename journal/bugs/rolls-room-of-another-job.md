# rolls-room-of-another-job: a job misjudged room that another job was using

**Fixed.** Found by an independent check of recorded histories, by a model.

**How it showed.** A roll failed with "fit nowhere" while the spare host was down for another roll's patch. A dry run fitted, though the only room was kept for another job's larger guest.

**Cause.** Every closed host was taken to have no room, and the rehearsal left out other jobs' guests.

**Fix.** A job waits for each host that a running roll is emptying or patching, and will open. The rehearsal keeps room for other jobs' guests, as the planner does.

**Cost.** A true "fit nowhere" can come as late as the other roll's end.

**Test.** `job_gives_up_on_room_in_another_rolls_patch`, `dry_run_ignores_room_held_for_another_job`, and `OtherJobs` in room_test.cc.
