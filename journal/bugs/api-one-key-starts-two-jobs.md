# api-one-key-starts-two-jobs: two requests with one key both started

**Fixed.** Found by an independent check of the API, by a model.

**How it shows.** Two different requests came together with one key, for different cells. Both were accepted, and were listed as one job.

**Cause.** The search for the key reserved nothing.

**Fix.** A job's id is reserved in the store as a new guest's name is, by the same code, and only then looked for in every cell.

**Tests.** `one_key_starts_two_jobs`.

**Cost.** Two writes to the store for each job with a key, in a fleet of several cells.
