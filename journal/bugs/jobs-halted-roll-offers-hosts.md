# jobs-halted-roll-offers-hosts: a halted roll went on offering hosts for its patch

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** With no patch command, a patch killed a guest and the roll halted. `ferry host safe-to-reboot` still said yes for the hosts that waited, so the runbook's loop gave them the bad patch.

**Cause.** That answer went by the host's phase alone.

**Fix.** While a roll is paused, halted or held, the answer and the gauge say no. Such a host stays closed, its reboot still counts, and its deadline begins again when the roll goes on.

**Test.** `halted_roll_offers_hosts_for_patching` in tests/bugs, and `by_hand_test.cc`.

**Cost.** An operator who has flashed a host but not rebooted it gets no for an answer until the roll goes on.
