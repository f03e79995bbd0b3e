# jobs-late-part: a job that was cancelled or paused in one cell then started in another

**Fixed.**

**Found by.** A second reader of an earlier fix.

**How it showed.** A second reader attacked the fix of [B33](B33-refused-job-runs.md). One cell had stored its part of a roll, and the other's leader died. The controller that was submitting it froze for 3 s, and the job was cancelled through another.
When the first woke, it sent the missing part, which took a host down (P22, P56). A client's repeat did the same to a paused job.

**Cause.** A command reached only the parts that existed. A missing part was sent again with no fence, since a job needs all its parts, and never asked how the others stood.

**Fix.** A part that is sent again, or by a repeat, starts nothing until it has heard from the others, and is then paused if they are. Any part that hears of a cancelled one cancels itself, and the job is shown as `cancelling` meanwhile.
A pause or a cancellation also goes to the cells that lack their part, so that their fence keeps out a first copy that is on its way.

Its developer then found that the late part of an evacuation still closed its hosts while it waited, so an empty one was called safe and stayed closed after the cancellation. It now sends them no order until it has heard. `Jobs.ALatePartOfACancelledEvacuationClosesNoHost` covers that.

**Test.** `paused_job_starts_in_another_cell` left the job running before the fix, and passed 5 runs of 5 after it. `Jobs.ALatePartStartsNothingUntilItHearsThatTheOthersRun` covers the cancellation, and so does `cancelled_job_starts_in_another_cell`, on real processes. That patched two hosts once both this fix and the API's refusal of such a repeat were taken out; with the refusal in place it never reaches this fix.
The reader's own script must win a race with a lease, so it is not in the suite; it was run by hand.

**Cost.** A late part starts up to half a second later, and only while all the job's cells have leaders. A paused job may be shown as running for that half second. The command between controllers, and a job's record, each have a new field.

**Review.** A tester ran a pause, a cancellation and a refusal against it, once each, and it held.
