# rolls-faulty-switch-halts-a-roll-later: a roll halted for a switch that it had seen fail without the patch

**Fixed.** Found by a model, by reading, and then shown on real processes.

**How it showed.** A rack had one outage, and was then patched whole. When its switch went on flapping, the roll failed its hosts.

**Cause.** The roll forgot the first outage, which had shown that the switch fails by itself.

**Fix.** The job's record lists the racks that have had an outage which hit unpatched hosts. Each later outage of such a rack still holds the roll, but is judged alone, so the outages don't add up to five minutes.
That excuse ends while a second rack that is all patched has outages too. A first draft lacked this, and an independent check, by a model, had one early outage of every rack excuse firmware that made them flap.

**What is left.** A rack that first flaps when all of it has the patch looks just like bad firmware, and halts the roll, as Q88 says. So does one with fewer than three hosts.

**Cost.** Firmware that makes only such a rack flap does not halt the roll. That breaks Q88, which stands, so it is a known issue. To end the excuse at the patch's deadline has not been tried.

**Test.** `faulty_switch_halts_a_roll_later`, `one_outage_excuses_flapping_firmware`, and `FaultySwitches.OneThatFailedBeforeItsRackWasPatchedHaltsNoRollAfterwards`.
