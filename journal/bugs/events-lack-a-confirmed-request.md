# events-lack-a-confirmed-request: one controller's events lacked what another had shown

**Fixed.** Found by an independent check of the clients and connectors, by a model.

**How it showed.** One controller confirmed a cordon and listed its audit entry. The next request, to another, got a list without it.

**Cause.** Each answered from a copy that it refreshed every 150 ms.

**Fix.** A controller reads the store's new events before it lists any, and answers 503 if it can't. Requests that wait together share one reading. A move's timeline waits for 250 ms, and then says that it may lag.

**Test.** `events_lack_a_confirmed_request` in tests/bugs.

**Cost.** One read of the store for each such request.
