# api-repeat-misses-its-host: the repeat of an uncordon lifted a later cordon, if its host had changed its cell

**Fixed.** Found by an independent check of the fix for repeated changes of guests, by a model.

**How it showed.** A host was uncordoned with a key, given to another cell, and cordoned there. The repeat of the first request got 200, and put the host in service. A repeated change of a guest's labels did the same once its old cell was gone.

**Cause.** Only the old cell had the receipt. It was not asked about a host, and a merged cell has no leader to ask.

**Fix.** A cell that takes over a host takes the receipts of requests about it and its guests, before and again after its release. [Only one cell at a time](cells-host-between-cells.md) takes requests about a host.

**Tried in vain.** To wait for every cell, as a change of a guest by name does, would let one frozen leader hold up all cordons, and misses a merged cell.

**Test.** `repeated_uncordon_opens_a_host_in_its_new_cell`, in three forms. Each failed before.

**Cost.** One more read and write of the store when a host changes cells.
