# guest-opens-for-nothing: an escaped model guest could still empty another guest's image, and change its agent's files' modes

**Fixed.**

**Found by.** A tester of [K23's fix](K23-escaped-guest-reaches-its-agent.md).

**How it showed.** On Linux 6.1, a model guest with no filter of its own destroyed its neighbour's memory, and made the host's key readable by all.

**Cause.** Landlock does not check an open that asks for neither reading nor writing. Before Linux 6.2 such an open can truncate. Its descriptor is also good for `fchmod`, which a guest needs for its run mark. So was a folder's, since Ferry let a guest list any folder.

**Fix.** The agent's filter refuses such an open, the calls that open in ways that it can't inspect, and `chown`. Landlock now keeps a guest from opening the agent's folders too.

**Test.** `escaped_guest_truncates_by_opening`. All three of its attempts succeeded before the fix, in 2 runs of 2. It passed 5 runs of 5 after it.

**Cost.** A `--guest-program` can't list the agent's folders, or those above them.

**Review.** A tester read it, and found no gap.
