# deploy-repeated-start-runs-outside-ferry: a VM that was defined again while its enrolment waited ran outside Ferry

**Fixed.**

**Found by.** An independent check of the store and the examples, by a model.

**Cause.** The host gives such a definition its emulator back within a second. A repeated `ferry vm enrol` returned at once, so `virsh start` could come first.

**Fix.** A repeat waits up to 10 s for that emulator, and `start-vm` starts no domain without it.

**Test.** `repeated_start_runs_outside_ferry` failed before the fix.

**Cost.** An operator who has copied the example must copy it again.
