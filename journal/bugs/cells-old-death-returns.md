# cells-old-death-returns: a host that was given back to a cell got its old death back, and its running guest was called lost

**Fixed.**

**How it showed.** A host was wrongly declared dead, and returned in another cell, which retracted its guest's loss. When the file gave it back, the first cell showed it as dead and the guest as lost, until it had heard the host. If the host had been uncordoned and cordoned again meanwhile, it was quarantined again (P30, P47, P49).

**Found by.** A tester of the controller's fixes.

**Cause.** [The fix for hosts that change their cell](cells-orders-stay-behind.md) took another cell's record of a guest only if the guest had moved. And it merged two records of a host unless one showed a lifting, which a quarantine or a later cordon hides.

**Fix.** A record of a host that has itself taken ours over replaces ours, and one that a third cell has taken over is not merged again. When a host returns, its guests are lost or alive as the other cell had them. That is taken only at the release, so the old loss can still show for as long as the other cell's leader has yet to read the file.

**Test.** `old_death_returns_with_a_host`, in two forms. Each failed in its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** One more read of the store for each host that returns.

**Review.** By reading, a second reader found a likely gap, which was not run. A host goes to another cell and back, and a loss is then recorded or retracted. If the other cell's hosts file alone claims the host for a moment, its older verdict can replace that one at the next election.

A tester then showed that gap on real processes, in 3 runs of 3: a running guest whose loss had been retracted was shown as lost while its host was silent. Without the slip it was not. It is now [fixed](cells-old-verdict-returns.md).
