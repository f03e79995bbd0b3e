# rolls-booked-move-restarts-a-notice: each hold of a roll started a guest's notice again

**Fixed.** Found by an independent check of rolls, by a model, as a lead.

**How it showed.** A guest also had a move booked for later. After a hold of a few seconds, the roll waited for its whole notice again.

**Cause.** While the roll stood still, the guest went to the booked job, which gave its own notice.

**Fix.** While both jobs stand still, the guest stays with the one that has given notice.

**Cost.** None.

**Test.** `OtherJobs.ABookedMoveDoesNotStartARollsNoticeAgain`.
