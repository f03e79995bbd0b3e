# jobs-crash-is-taken-for-a-reboot: a host was opened before the reboot that its patch had arranged

**Fixed.** Found by an independent check of the control plane, by a model.

**How it showed.** A patch command had the BMC reboot its host later, and exited. The host crashed first, or the command had rebooted it once already. The roll sent it guests, and the arranged reboot killed them.

**Cause.** `has_patch_ended` took any boot since the run began for the last one. In a roll with no level it took the run's exit alone.

**Fix.** Only a run that prints `ferry: no reboot is pending` ends a patch, in every roll. After a silent run, the host's next boot has the command run again, at most three times. So a command that arranges a reboot, and prints the line when it finds nothing to do, works as before. This reverses a choice in [What ends a patch](../end-of-a-patch.md). A roll that 0.3 or 0.4 began keeps its rule, so that an upgrade does not halt it. At first a roll of 0.4 with a level got the new rule, and an independent check by a model showed that this failed sound hosts (`upgrade_fails_a_roll_that_0_4_began`).

**Test.** `crash_is_taken_for_a_patchs_reboot` in tests/bugs, in both forms, and `patch_end_test.cc`.

**Cost.** Every patch command must print the line. One that only arranges its reboot runs twice for each host.
