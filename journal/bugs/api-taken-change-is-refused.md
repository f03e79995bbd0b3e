# api-taken-change-is-refused: a change of a job got 409, and took effect

**Fixed.** Found by the check of promises, in seed 281830 (P22 and P57).

**How it showed.** A job of two cells was just ending. A change of its bandwidth got 409, "job is completed", and the job then showed the new value.

**Cause.** A change goes to the first cell, and then to the rest. Only the answers of the rest were judged, so if those parts had ended meanwhile, their refusal was the answer.

**Fix.** The first cell's answer counts too. A twin: an ended job showed the limits of the part that ended last, which may have ended without the change. It now shows those of the part with the latest change.

**Test.** `taken_change_is_refused` failed before. `JoinJob.ShowsAChangeThatItsLastPartEndedWithout` has the twin.

**Cost.** None.
