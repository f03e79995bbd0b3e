# jobs-complete-with-a-dead-guest: an evacuation exited with 0 although a guest that it had moved was dead

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** The guest's new host lost power 14 s before the job ended, with no power probe. The guest was `unknown`, and the job `completed`.

**Cause.** A job waited only for sick guests, and a guest on a silent host is not sick until it is presumed lost.

**Fix.** When its work is done, a job of any kind asks the host of each guest that it moved for a report, unless it had one in the last 250 ms. It completes only once all have answered (`jobs/last_look.h`). Counting an unknown guest as sick was rejected, since a cut of 30 s would then fail a job that had harmed nobody.

**Test.** `job_completes_with_a_dead_guest` in tests/bugs, and `last_look_test.cc`.

**Cost.** A job may end one round of reports and one plan later. If such a host is silent, the job runs on until the host is back, or for `--presume-lost-after-s` and 30 s. Its emptied hosts are safe to reboot meanwhile.
