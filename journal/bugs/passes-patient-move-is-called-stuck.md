# passes-patient-move-is-called-stuck: a job was called stuck while its move made later passes

**Fixed.**

**How it showed.** With `--stuck-after-s 6`, a guest of 96 MiB that wrote at 0.9 of its link's rate had its job called stuck after four passes. A job that waited for the room of such a move gave up after 60 s.

**Cause.** The leader saw progress only in the destination's count of pages, which takes each page once. That mattered little while the later passes were short.

**Fix.** The source's count of all the pages that it has sent is progress too, unless the destination is stuck or the handover is held. The leader's rates still go by the first count.

**Test.** `patient_move_makes_its_job_stuck`, and `later_passes_test.cc`.
