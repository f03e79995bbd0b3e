# jobs-skipped-patch-is-not-counted: a roll patched more hosts at once than its ceiling

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** With `--max-hosts-down 1`, a host was skipped or failed for its deadline while its command ran. The next host's patch began beside it.

**Cause.** The ceilings went by a host's phase alone.

**Fix.** A host also counts as down while its patch lock is held, in a roll that was submitted again too.

**Test.** `roll_forgets_a_patch_that_still_runs` in tests/bugs, and `PatchThatStillRuns` in `patch_end_test.cc`.

**Cost.** A command that hangs keeps its place until `--patch-time-limit-s`. The job's reason says so.
