# cells-failed-patch-stays-behind: a host's failed patch was forgotten when it changed its cell

**Fixed.**

**How it showed.** A host failed its health command, and was given to another cell. It stayed cordoned, but the failure was no longer shown, and the next roll counted it as patched (P68, P72, P118).

**Found by.** A tester of the controller's fixes.

**Cause.** [The fix for hosts that change their cell](cells-orders-stay-behind.md) carried the cordon, but not the failure that had caused it.

**Fix.** The failure goes with the cordon, and is dropped if another cell has lifted that.

**Test.** `failed_patch_stays_in_the_old_cell` failed in its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** None.

**Review.** On real processes, a tester carried a failed host through three cells and back. The failure stayed with it, the next roll took it for unpatched, and the failure did not return once the host had passed or been uncordoned. A host that changed its cell during its health check was checked again. One flaw was seen, once: if the host is uncordoned elsewhere and returns while its first roll is still halted, that roll refuses to be resumed, and gives an empty failure as the reason.
