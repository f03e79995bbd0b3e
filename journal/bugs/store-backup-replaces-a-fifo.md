# store-backup-replaces-a-fifo: `ferry-store backup` replaced a FIFO or a device with a file

**Fixed.**

**Found by.** An independent check of the operator's tools, by a model.

**Cause.** The copy was renamed onto whatever had that name. For a folder that failed, and left the copy beside it.

**Fix.** A path that exists, and is not a regular file, is refused before anything is written.

**Test.** `backup_replaces_a_fifo` failed before the fix.

**Cost.** None.
