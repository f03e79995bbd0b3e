# rolls-election-fails-a-host-of-a-silent-rack: a new leader failed a host that was away with its whole rack

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** A switch failed while a host was down for its patch. After an election the roll halted, and blamed the patch.

**Cause.** Only the last leader's memory said that the rack explained the absence.

**Fix.** The host's record says so.

**Cost.** None.

**Test.** `election_fails_a_host_of_a_silent_rack`, and `Evidence.ANewLeaderKnowsThatAHostInItsPatchIsAwayWithItsRack`.
