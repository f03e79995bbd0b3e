# jobs-part-that-gave-up-raises-no-concern: nothing said that a job had given up in one cell

**Fixed.** Found by an independent attempt to break earlier fixes, by a model.

**How it shows.** An evacuation lacked room in one cell, and ran on in another. `ferry status` showed no concern.

**Cause.** Since a job's parts end together, such a part is not yet `failed`, which the concern went by. Release 0.4.0 did not have this bug.

**Fix.** A part that has given up raises `job_failed` at once, and names its cell.

**Tests.** `part_that_gave_up_raises_no_concern`.
