# webhooks-reload-clears-a-failure: a reload or a crash cleared the concern of a webhook that still failed

**Fixed.** Found by an independent check of the clients and connectors, by a model.

**How it showed.** A receiver hung. After a SIGHUP, `webhook_failing` was announced as cleared. So it was after a crash of the controller that posted.

**Cause.** A sender withdrew its failure as it stopped, and in any round in which it sent nothing, as without the store. And the failure went with its controller's heartbeat.

**Fix.** A failure stands until a post succeeds, nothing is left to post, or the webhook is removed. It is not cleared within 15 s of a change among the live controllers, by when the next has tried.

**Test.** Both forms of `reload_clears_a_failing_webhook` in tests/bugs.

**Cost.** None.
