# cli-report-is-wrong: a job's report was wrong or incomplete in eight ways

**Fixed.** Found by an independent check of the API, by a model.

**How it showed.** The table has each.

**Cause.** The report was put together from state that is kept for other ends, and that changes as a job goes on.

**Fix.** Each fact is now kept for the report.

| what it said | now |
| --- | --- |
| A retracted loss stayed a failed move, if its job had ended. | The guest's entry and the job's stall are corrected. |
| It did not say that it lacked a lost and deleted guest. | The job counts every guest that has an entry. |
| With `--selector` it never said what it lacked. | It counts from the whole list. |
| After a restore it was empty, with no warning. | The job shows `was_restored`, and the report says so. |
| A failed canary was no canary. | The host's record keeps that it was one. |
| A host that was unheard at the start had no level before. | It is the stored level, or else the one that it has as its turn comes. |
| An uncordon erased the reason for a failure. | The host's record keeps it. |
| A move that ended with no leader was dated at the next election. | An outcome has its host's date, and so has the report that carries it. Only their difference counts. |

**Test.** The eight forms of `report_is_wrong` in tests/bugs, and status/figures_test.cc.

**Cost.** A few more fields in records and reports.
