# R1: a controller's restart in mid-patch let guests onto the host, and its next reboot killed them

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A restart of the controller's unit ended the patch command. The host was given guests between the firmware's two reboots. A check from outside found it at `1594943`.

**Cause.** A run whose end no leader had seen counted as a success, and the unit killed the controller's children.

**Fix.** Only a run that was seen to exit with 0 counts, and otherwise it runs again. The unit has `KillMode=process`. It came with the rework of 0.3.

**Test.** `test_a_controllers_upgrade_in_mid_patch_lets_no_guest_in` in [test_roll_mishaps.py](../../tests/integration/test_roll_mishaps.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** The patch command may run twice, so it must be safe to repeat.

**Review.** On real processes, a tester rolled six hosts in two cells three times, while controllers were killed, restarted and frozen, and the store was frozen. Each patch command rebooted its host twice, or restarted its agent twice. No host had a guest while its command ran, though several commands ran again.
