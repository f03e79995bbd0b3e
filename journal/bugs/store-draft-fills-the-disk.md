# store-draft-fills-the-disk: a failed checkpoint took the disk's last byte

**Fixed.** Found by an independent check of the store, by a model.

**How it shows.** A member with 8 MiB free and a database of 16 MiB could not rejoin after a crash.

**Cause.** `write_file` and `write_file_durably` left their drafts behind when they failed.

**Fix.** Both remove them. A member also removes a draft that a crash has left, when it opens its disk.

**Tests.** `failed_checkpoint_fills_the_disk` and `WriteFile.*`.

**Cost.** None.
