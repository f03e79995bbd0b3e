# rolls-notice-keeps-another-job-from-making-room: one job's notice failed another job

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** An urgent evacuation failed while another waited an hour to make room in another rack.

**Cause.** Only the first job with a plan made room, even if it started nothing.

**Fix.** Urgent jobs plan first. A plan that starts nothing holds up no other, and a job that waits for its turn does not give up.

**Cost.** None.

**Test.** `notice_keeps_another_job_from_making_room`, and `StepsAside.APlanThatWaitsForANoticeHoldsUpNoOtherJob`.
