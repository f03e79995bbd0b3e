# upgrade-mixed-fleet-opens-a-host-before-its-reboot: a leader of 0.4 opened a host of a new roll before its reboot

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** An upgraded leader accepted a roll with no level. Its patch command arranged a reboot and exited, as the manual now allows. A controller of 0.4 took the cell over, opened the host and sent it a guest, which the reboot killed.

**Cause.** In a roll with no level, 0.4 takes the command's exit for the patch's end, and no stored field changes that.

**Fix.** While any controller is older, an upgraded one that has a patch command refuses a new roll with no level, and says what to upgrade. A controller of 0.4 still accepts one, under its own rule.

**Test.** `mixed_fleet_opens_a_host_before_its_reboot`, which failed before the fix.

**Cost.** Such a roll must name a level, or wait for the upgrade. The changelog says so.
