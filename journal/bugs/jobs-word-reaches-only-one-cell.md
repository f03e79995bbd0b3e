# jobs-word-reaches-only-one-cell: a job's cells could disagree for ever about a pause or a change

**Fixed.** Found by an independent check of clients' records, by a model.

**How it shows.** A change got 503 from a cell with a new leader, and the other cell obeyed it. The job was shown as booked for tomorrow, and moved a guest. With keys, a repeated pause stopped only the cell that had missed its first copy, and a repeated creation made a second guest in another cell.

**Cause.** Each cell judged the request, and kept its receipt, by itself. Nothing brought them together.

**Fix.** The API first asks every cell whether it would refuse the request as late. It leaves out a leader of 0.4.0, which carried that question out as a command in a first draft (`trial_changes_a_job_under_a_leader_of_0_4`). Pauses, resumptions and changes have numbers, and a part takes a higher one from the news of the others. The job's first cell takes a change first, so no two changes share a number. A repeat looks for its receipt in every cell, and goes out under its first number. One counter for both was dropped on paper: a halted part would not have shown whether the last word was a pause.

**Tests.** `job_change_reaches_only_one_cell`, `repeat_splits_a_job`, `repeated_creation_revives_a_guest` and `Steering.*`.

**Cost.** One more round trip to the leaders for a pause of a job of several cells, and two for a change. A job's record has two new fields, which 0.4.0 ignores.
