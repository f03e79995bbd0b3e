# jobs-reused-key-inherits-a-report: a new job's report added the moves of a forgotten one

**Fixed.** Found by an independent check of the API, by a model.

**How it shows.** A key was used again after its job had been forgotten. The new job got the same id, and its report and its list of moves had the old job's too.

**Cause.** Guests and ended moves name their job by its id, and outlive it.

**Fix.** A new job first clears what is left under its id.

**Tests.** `Keys.OneThatIsUsedAgainAfterItsJobWasForgottenStartsAFreshReport`.
