# controller-old-store-forgets-a-patch: a host was opened in mid-patch after its store had gone back

**Fixed.** Found by an independent check of the control plane, by a model.

**How it showed.** The store went back while a patch command ran, and the run's controller had restarted or was frozen. The host could be uncordoned, or be patched twice at once. If the backup had an earlier run's lock, there was a gap of up to half a second once its owner erased it.

**Cause.** A lock was written again only from memory, and another controller's only if the store's id had changed. A host had one key, so a newer lock had to wait for the older one to go.

**Fix.** A controller that starts tries the local lock of every listed host. A controller writes a witness key after it sees another's lock, so a store that has lost the lock has lost the witness too. Comparing revisions was rejected, since a store that has gone back soon passes the old revision. A lock whose place is taken gets a second key at once.

A run is still unknown while its own controller is down, if every other controller has restarted since the store lost its lock.

**Test.** `old_store_forgets_a_running_patch` in three forms, and `restored_lock_leaves_a_gap`, in tests/bugs.

**Cost.** During a roll, each controller makes up to two more writes and two more reads a second.
