# hosts-clone-gets-in-by-an-old-record: a clone was taken for a reboot after its host had changed cells

**Fixed.** Found by an independent check of [an earlier fix](hosts-mended-host-is-taken-for-a-clone.md), by a model.

**How it showed.** A host was cut off, and its cell was merged. A clone at another address was let in, and the true host's running guest was called lost.

**Cause.** The new cell knew nothing of the host's machine. That was always so for a first arrival, and the earlier fix made it so for a return.

**Fix.** A cell takes the addresses and the board from the host's latest stay.

**Test.** `clone_gets_in_by_an_old_record` with `cells` and `first`. `restore` guards the earlier fix.

**Cost.** None.
