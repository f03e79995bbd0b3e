# rolls-faulty-switch-halts-a-roll-later: a roll halted for a switch that it had seen fail without the patch

**Partly fixed.** Found by a model, by reading, and then shown on real processes.

**How it showed.** A rack had one outage, and was then patched whole. When its switch went on flapping, the roll failed its hosts.

**Cause.** The roll forgot the first outage, which had shown that the switch fails by itself.

**Fix.** The job's record lists the racks that have had an outage which hit unpatched hosts. Each later outage of such a rack still holds the roll, but is judged alone, so the outages don't add up to five minutes.
That excuse ends while a second rack that is all patched has outages too. A first draft lacked this, and an independent check, by a model, had one early outage of every rack excuse firmware that made them flap.

**What is left.** A rack that first flaps when all of it has the patch looks just like bad firmware, and halts the roll, as Q88 says. So does one with fewer than three hosts.

**A bug of that fix.** At first the excuse had no end, so firmware that made only such a rack flap never halted the roll. A review of the tests, by a model, found that.
The excuse now ends once the rack has flapped for the patch's deadline, which is when one long outage halts a roll too.

**Cost.** Such firmware halts the roll at that deadline, and not after Q88's five minutes, which is a known issue. By reading, an election restarts that wait. A faulty switch that flaps for so long halts it as well.

**Test.** `faulty_switch_halts_a_roll_later`, whose form `overdue` failed before the excuse had an end, `one_outage_excuses_flapping_firmware`, and `FaultySwitches.*`.
