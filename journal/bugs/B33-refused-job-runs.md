# B33: a job was refused with 409, and ran in one cell

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A controller died when only one cell had stored its part of a roll. Another job took a host in the second cell, so the client's repeat was refused. The first part went on patching, and cancelling it answered 404.

**Cause.** Only a refusal at the last step withdrew other parts, and it skipped cells whose answer was lost and ignored its own failure. A job that lacked a part was hidden once it had ended.

**Fix.** Every refusal first cancels the parts that any cell may have, from this request or an earlier one with its key, and names the job. If a cell doesn't confirm that, the answer is 503. A cancelled job is shown even if it lacks parts, and a repeat never gives it the missing ones.

**Test.** `refused_job_runs_in_one_cell` left the roll running before the fix. Each case then passed 5 runs of 5, on a loaded machine.

**Cost.** What the first part did between the lost answer and the refusal stays done. A host that it was patching is marked as failed, as after any cancellation.

**Review.** On real processes, a tester raced four overlapping rolls over three cells 292 times, killed a controller in 36 of those rounds, and repeated each request with its key until it was answered. All 370 jobs that were accepted ran. Of the 798 that were refused, 200 had begun and were cancelled, and the rest did not exist.
