# cli-enrolment-that-worked-exits-with-1: `ferry enrol` called an enrolled domain a failure while its host was silent

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** The command waited for one host, and another fell silent after its domain had been enrolled. The command printed "its guest is unknown", and exited with 1.

**Cause.** It waited only while a guest was `creating`. `ferry vm create` also waits while it is `unknown`.

**Fix.** Both use one rule.

**Test.** `enrolment_that_worked_exits_with_1`, which failed before the fix.
