# rolls-hidden-speed-passes-slow-firmware: slow firmware passed if nobody had timed its host

**Fixed.** Found by a model, with a new unit test.

**How it showed.** A canary at a twentieth of its speed passed if its guest came while no leader heard it. It also passed behind a slow source, if no other guest fitted it or a new leader's roll was paused. A later host passed if its source had no guest left, and such a source halted a good roll.

**Cause.** Only slow moves that a leader watched counted against a host. A second source was sought only for a host that the roll waited for, and only among waiting guests.

**Fix.** A host's record counts the pages that came untimed. Until it has been quick, or has got as many from a sound source, its soak does not end. Any guest of the roll may come, or one of its own may leave and return. If its source can't be tested, the host sends a guest away. A quick departure only lifts the hold, since firmware may slow arrivals alone.

A first draft moved guests to and fro for ever in the forecast, whose hosts seldom report. It also let an empty soak end in the step that began a test, by reading of 2 failures in 10,000 simulated runs.

**Cost.** One or two more moves for such a host. If no host has room, the soak still ends, and the test waits for room until the roll is over. Such a host does not widen its roll (`Canaries.OneThatCannotBeTimedDoesNotWidenItsRoll`).

**Test.** `HiddenSpeed.*`, under fake time.
