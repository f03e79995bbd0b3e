# jobs-retry-while-away: a host that was retried while it was away was patched beyond the ceiling

**Fixed.**

**Found by.** A second reader of an earlier fix.

**How it showed.** A second reader skipped a canary that was away in mid-patch, and retried it while the next was being patched. With `--max-hosts-down 1`, the command then ran on both (P71).

**Cause.** Such a host goes straight to the phase of its patch, and the ceiling was checked only on the way there.

**Fix.** The ceiling is checked again when the command is asked for.

A tester then found that an election undid this: to a new leader, a host whose earlier run still went on looked like one that waited. So a host's record now says that it waits for room, and such a host goes after all the others.

**Test.** `election_patches_a_retried_host_beside_another` failed in both of that tester's runs, and passed 5 runs of 5 after the second fix. `retried_while_away_is_patched_beside_another` ran both commands before the fix, and passed 5 runs of 5 after it.

**Cost.** A host's record has a new field. That host is closed while it waits, so one host more than the ceiling may be out of service.

**Review.** A tester tried to break its latest fix by reading, and it held.
