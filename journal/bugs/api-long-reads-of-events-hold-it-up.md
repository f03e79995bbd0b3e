# api-long-reads-of-events-hold-it-up: a viewer's long reads of the events held up every other request

**Fixed.** Found by an independent check of the API, by a model.

**How it showed.** 100 reads of 10,000 events delayed `/v1/status` by 7.6 s.

**Cause.** They were written out on the API's one loop, which also watches the fleet and settles budgets.

**Fix.** They have a thread of their own.

**Test.** `long_reads_of_events_hold_up_the_api` in tests/bugs. Without the fix, the status came after 141 to 179 of its 200 reads.

**Cost.** None.
