# webhooks-filter-matches-nothing: a slip in a webhook's filter paged nobody

**Fixed.** Found by an independent check of the configuration's files, by a model.

**How it shows.** `concern:critical,` or `concerns` was accepted, and a lost guest was not posted.

**Cause.** Any word was kept, and compared exactly.

**Fix.** One table has the kinds of event and their states. The webhooks' file and `GET /v1/events` refuse any other word.

**Tests.** `webhook_filter_with_a_slip_pages_nobody`, in three forms.

**Cost.** None.
