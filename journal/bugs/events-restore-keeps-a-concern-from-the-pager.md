# events-restore-keeps-a-concern-from-the-pager: a concern that a backup had as open was never paged again

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** A backup was made while a guest hung. The guest recovered, and the webhook got `cleared`. After a restore and a restart of the controller it hung again, and the webhook heard nothing.

**Cause.** A controller learns from the stored events what has been announced, and the restore had taken back the event that cleared the concern.

**Fix.** Each batch of events names the store to which it was written. A concern whose last event is from another store is announced once more.
A backup that 0.4 made names no store, so its concerns are believed as before.

**Test.** `restore_keeps_a_concern_from_the_pager`, which failed before the fix.

**Cost.** A concern that stays open through a restore may be paged a second time. Each batch has nine more bytes.
