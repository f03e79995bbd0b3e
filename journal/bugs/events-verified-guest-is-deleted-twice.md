# events-verified-guest-is-deleted-twice: a guest that had been verified got two `deleted` events

**Fixed.** Found by an independent check of the clients and connectors, by a model.

**How it showed.** The second said "deleted; pending".

**Cause.** The deletion empties the verification, which was taken for a result.

**Fix.** Only a result is announced.

**Test.** `Figures.AVerifiedGuestIsDeletedOnce`.

**Cost.** None.
