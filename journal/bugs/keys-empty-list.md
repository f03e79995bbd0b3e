# keys-empty-list: an empty `revoked.txt` let every revoked key in

**Fixed.** Found by an independent check of upgrades and keys, by a model.

**How it shows.** A controller reloaded a list of no bytes, or one whose lines ended in a lone CR, and gave the revoked host a guest.

**Cause.** An empty file was read as an empty list. With CR, the whole file was a part of its first comment.

**Fix.** One reader, `read_list`, refuses both, for revoked keys, tokens, webhooks and hosts. `ferry keys sign` and `revoke` use it too, and no longer take an unreadable list for an empty one.

**Tests.** `unreadable_list_lifts_every_revocation`, in two forms.

**What an independent attempt to break the fix found.** `ferry keys` and a second `ferry init` began a new list if the old one was missing. Only a folder's first `init` now makes it. `missing_list_lifts_earlier_revocations` shows it.

**Cost.** A list that is meant to be empty needs a comment, as `ferry init` writes.
