# rolls-election-forgets-a-hosts-speed: a slow canary passed after an election

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** With no `--link-mbit`, a canary at a fiftieth of its speed passed if the leader had changed before its patch.

**Cause.** Its earlier speed was only in the leader's memory.

**Fix.** It is stored as it is measured. A host that was never measured still has nothing to be compared with: that is the form `empty`, which stays open.

**Cost.** A write whenever a host's best rate rises by a tenth.

**Test.** `election_forgets_a_hosts_speed`, and `Evidence.ANewLeaderKnowsHowFastAHostWasBeforeItsPatch`.
