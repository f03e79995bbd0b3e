# backup-replaces-a-link: `backup LINK` replaced the link, and left the file on the other disk old

**Fixed.**

**Found by.** An independent check of the store, by a model.

**How it showed.** It said "Saved".

**Cause.** The copy was renamed over the path as given.

**Fix.** `backup` follows the link first, so its draft and its lock are beside the real file too.

**Test.** `backup_replaces_a_link`.

**Cost.** None.
