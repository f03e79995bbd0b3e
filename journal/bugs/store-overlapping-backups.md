# store-overlapping-backups: two backups to one file ruined it, though one said that it had saved the store

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** Two runs of `ferry-store backup` to one file overlapped. One exited with 0, `recover --from` refused the file, and the earlier good backup was gone.

**Cause.** Both wrote to one temporary file, and the slower went on after the quicker had checked and renamed it.

**Fix.** Backups to one file take turns by a lock on `FILE.lock`, so a slower one can't replace a newer one either. The copy's own SHA-256, which `recover` demands, is now checked too, and the copy is synced before it replaces the earlier backup.

**Test.** `overlapping_backups_ruin_the_file` failed before the fix, and passed 5 runs of 5 after it. No test reaches the checksum or the earlier sync.

**Cost.** A backup waits for another, and fails after 2 minutes of that. Machines that share a folder must share its locks too.

**Review.** A tester tried to break its latest fix by reading, and it held.
