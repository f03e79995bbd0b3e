# rolls-late-firmware-silences-more-racks: firmware that silenced racks after its canary had passed went on to every rack

**Fixed.** Found by a model, by reading, and then shown on real processes.

**How it showed.** Both racks that had the patch were silent, and the roll gave it to a third.

**Cause.** Once a kind was proven, any number of silent racks was taken for failed switches.

**Fix.** While two racks with the patch are silent, flapping or set aside, the cell gives it to no rack that lacks it. Each rack without the patch that is out too raises that number by one.
The roll goes on in the racks that have the patch, and in the rest once the racks are back or their hosts are skipped.

**What no fix can do.** Racks that got the patch before the second one fell silent have it. Firmware may wait for longer than any soak.

**Cost.** Two failed switches in one cell hold up its fresh racks. If they flapped, that lasts for twice the gap between their outages, and at most five minutes, after they are back.
That wait is a known issue, with the expected failure `roll_stays_off_racks_after_flaps`. It was left as it is: until the last gap has passed again, racks that are mended give the same reports as racks that are between two outages.
So a rule that goes on sooner gives a third rack the firmware that `LateFirmware.*` keeps from it.

**Test.** `late_firmware_silences_more_racks`, and `LateFirmware.*`.
