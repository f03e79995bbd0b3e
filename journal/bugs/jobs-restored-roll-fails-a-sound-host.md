# jobs-restored-roll-fails-a-sound-host: a restored roll failed a host while it waited to be resumed

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** It called a host that was back at the level overdue, and so made that level suspect.

**Cause.** The host's steps waited for the operator, but its deadline ran on.

**Fix.** The deadline waits too, and begins again at the resume.

**Test.** `restored_roll_fails_a_host_that_is_back` in tests/bugs, and `by_hand_test.cc`.

**Cost.** None.
