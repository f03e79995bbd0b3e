# controller-hung-disk-freezes-the-api: a hung disk froze the API during an outage of the store

**Fixed.** Found by an independent check of the clients and connectors, by a model.

**How it showed.** With its syncs delayed and its store away, a controller answered no request, and never paged the outage.

**Cause.** The outbox synced its file on the API's loop, under the lock that the webhooks need.

**Fix.** A thread of the outbox's own saves it. A page waits for that for at most 2 s.

**Test.** `hung_disk_freezes_the_api_and_the_page` in tests/bugs.

**Cost.** None.
