# cells-forget-a-job-one-by-one: an old job changed, or got 404, as its cells forgot it

**Fixed.** Found by an independent check of clients' records, by a model.

**How it shows.** After 15 minutes and 200 later jobs in one cell, a failed job was a concern that got 404, and a cancelled one's count of moves fell.

**Cause.** A forgotten part was taken for one that had never come.

**Fix.** Each part stores the whole job as it ended, and that is shown once a part is missing.

**Tests.** `JoinJob.IsUnchangedWhenACellForgetsItsPart`. The script that showed it takes 16 minutes, so it is not in the suite.

**Cost.** An ended part's record is about twice as large.
