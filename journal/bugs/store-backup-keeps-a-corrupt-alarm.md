# backup-keeps-a-corrupt-alarm: a backup under the alarm CORRUPT replaced the good one

**Fixed.**

**Found by.** An independent check of the store, by a model.

**How it showed.** The runbook's restore then gave a store that took no writes.

**Cause.** etcd keeps its alarms in the database, and `backup` did not look at them.

**Fix.** `backup` refuses a copy that holds this alarm. It looks in the copy itself, so an alarm that is raised meanwhile can't slip through.

**Test.** `backup_keeps_a_corrupt_alarm`.

**Cost.** None.
