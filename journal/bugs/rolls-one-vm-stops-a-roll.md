# rolls-one-vm-stops-a-roll: one VM that no host would take stopped a whole roll

**Fixed.** Found by a model that used Ferry as its user would.

**How it showed.** A VM had a local disk, and the policy `skip_host`. After 420 s, 1 of 4 hosts was patched, and 51 moves had been aborted. A domain that could not be enrolled made the roll refuse to start.

**Cause.** Only what hosts report could make a guest fit nowhere, and only guests had policies.

**Fix.** Lasting failures to start a guest narrow its destinations, and unknown domains follow `if_unmovable`. See [the design](../readiness.md).

**Cost.** Such a guest holds its host's place for about 30 s. A job now gives up on a guest that its destinations fail to start for four minutes, or for 30 s if its disk is local, where it used to try for ever.

**Test.** `local_disk_stops_a_roll`, and src/core/fleet/jobs/unmovable_test.cc.
