# B40: the simulator's seeds showed a running guest as lost or in conflict, a created one as failed, and a liar opened

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** In four seeds. In 681092320 a host won its guest back from a liar, was wrongly declared dead, and its running guest stayed `lost`. In 680712450 a creation was called failed while a repeat of its order was on its way. In 930107562 a guest was deleted as lost in mid-move, both its hosts returned, and it was shown in a false conflict. In 930137342 a host claimed a guest in mid-patch to a new leader, and a cancellation then opened it.

**Cause.** A host forfeited a guest that it had once disputed. A refusal was taken as final before the host had answered later orders. A lost move was not attached again when its deleted guest came back, so the destination looked like a stranger. And a leader took a guest on a host in mid-patch as proof that its own record was old.

**Fix.** The rework of 0.3 had fixed the first two. A lost move that has outlived its guest is now attached again when one of its ends lists both. A host whose record of a patch seems old is marked as not having been seen to pass, so only a patch that succeeds, or an operator, opens it.

**Test.** The first two seeds mean nothing since the leader was rewritten, so their scenes are unit tests: `Lies.AHostThatWasOnceContradicted…` and `Verdicts.ACreationHasNotFailed…`. The second fails if its rule is taken out; the code behind the first no longer exists. The last two seeds, with `--intruders 30`, failed without the fixes and passed with them. So do `AGuestThatWasDeletedAsLostInMidMove…` and `AHostThatClaimsAGuestInMidPatchIsNotOpenedByACancellation`.

**Cost.** After a restore to a moment at which a host was being patched, cancelling that roll leaves the host out of service until it is uncordoned.

**Review.** A tester only read these fixes, and found no false verdict. It suspects one more cost: after a restore to mid-patch, a host that already shows the level needs a reboot or `ferry host patched`, and is failed at its deadline without one.
