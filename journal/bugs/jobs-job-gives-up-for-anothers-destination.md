# job-gives-up-for-anothers-destination: an evacuation failed for lack of room beside an empty host

**Fixed.** Found by an independent check of what clients are told, by a model.

**How it showed.** A move to a named host was under way when the guest's host was evacuated, and that destination was cordoned. A roll skipped the host instead.

**Cause.** The guest has one plan, which was the move's. The other job read it as its own.

**Fix.** A plan that was made for one destination decides nothing for the job of the guest's host. The exception is a roll that is emptying that very destination, since the move waits for it.

**Test.** `job_gives_up_for_another_jobs_destination`, in two forms.

**Cost.** None.
