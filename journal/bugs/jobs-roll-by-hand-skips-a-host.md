# jobs-roll-by-hand-skips-a-host: a roll with no command and no level passed over a host

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** A waiting host's level changed for another reason. The roll completed without emptying or offering it.

**Cause.** Any change of level passed for the patch.

**Fix.** It does only for a host that has been called safe.

**Test.** `roll_by_hand_skips_a_host` in tests/bugs, and `by_hand_test.cc`.

**Cost.** After a restore, such a roll patches again the hosts that it finished after the backup.
