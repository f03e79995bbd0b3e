# rolls-election-forgets-a-hosts-speed: a slow canary passed after an election

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** With no `--link-mbit`, a canary at a fiftieth of its speed passed if the leader had changed before its patch.

**Cause.** Its earlier speed was only in the leader's memory.

**Fix.** It is stored as it is measured. A canary that was never measured, as in the form `empty`, is compared with a move between two unpatched hosts, one of which is of its kind. The roll makes that move before the canary may pass. The speed that a card claims in /sys was no choice: a move that is bound by its CPU would then seem slow.

**Cost.** A write whenever a host's best rate rises by a tenth. Without `--link-mbit`, one guest of a roll may move once more for each kind of hardware.

**Test.** `election_forgets_a_hosts_speed`, `Evidence.ANewLeaderKnowsHowFastAHostWasBeforeItsPatch` and `Evidence.ACanaryThatWasNeverMeasuredIsComparedWithUnpatchedHosts`.
