# keys-not-durable: `ferry init` and `ferry keys` succeeded before their keys were on the disk

**Fixed.** Found by an independent check of upgrades and keys, by a model.

**How it shows.** The system calls of `request`, `init`, `sign` and `rotate switch` showed no sync of the keys, the tokens or the renames. No power was cut.

**Cause.** They used `write_file`, which is for files that need not last.

**Fix.** Every file of a fleet's folder goes through `write_file_durably`, which now also syncs the parent of each folder that it makes. The rotation's renames are synced.

**Tests.** `keys_are_not_durable`, in four forms.

**Cost.** Two syncs for each file.
