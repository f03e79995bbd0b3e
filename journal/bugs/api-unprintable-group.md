# api-unprintable-group: an anti-affinity group with a control character in its name was not kept apart

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** Two guests were given a group whose name ended in a carriage return, and an evacuation put both on one host (P51).

**Cause.** The API took the name as it was, but such characters are replaced in a host's report, so the two never matched.

**Fix.** The API refuses such a name with 400, and likewise a roll's `patch_level`.

**Test.** `odd_anti_affinity_group_shares_a_host` failed before the fix, and passed 5 runs of 5 after it.

**Cost.** None.

**Review.** A tester tried to break its latest fix by reading, and it held.
