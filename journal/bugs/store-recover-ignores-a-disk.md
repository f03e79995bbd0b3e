# store-recover-ignores-a-disk: `recover` began an empty store beside a whole disk

**Fixed.** Found by an independent check of the store, by a model.

**How it shows.** A member had given up its disk and had not caught up when the others were lost. `recover` exited with 0, and the store lacked all 20 confirmed writes. The disk was in `set-aside/`, or in `previous/` with no `current/` beside it.

**Cause.** `recover` looked only in its own `previous/`, and only if `current/` had a label.

**Fix.** A member whose present disk has not voted, or has no log, reports every disk that it has given up. `recover` compares those of all members that answer, by the rule that it uses for their present disks. A disk that has voted holds all that was confirmed, so older disks then don't stand in the way. A twin: a second restart before catching up replaced a whole `previous/` with a partial copy. The more complete one now stays.

**Tests.** `recover_ignores_a_disk_set_aside` and `recover_ignores_previous_after_a_kill`.

**What an independent attempt to break the fix found.** A disk whose log and database both gave EIO was taken for empty. `recover` now refuses while any disk shows nothing because a file can't be read. `recover_takes_an_unreadable_disk_for_empty` shows it.

**Cost.** `recover` reads each such disk. A member of 0.4 does not report them, but `recover` on that machine sees them.
