# api-doctor-fails-beside-a-dead-controller: with the example health command, one dead controller failed every patched host

**Fixed.**

**How it showed.** One controller of three was off. The first host of a roll was patched and well, but failed `check-host`, and the roll halted. By reading, `patch-host` also failed a host if its connection broke during the upgrade.

**Found by.** A tester of the operator's tools.

**Cause.** `check-host` ends with `ferry doctor`, which failed if any one controller was silent. `patch-host` took ssh's own failure for the upgrade's.

**Fix.** While one controller answers, `doctor` only warns of the others. The same goes for their APIs, and for the peers that it chose by itself. `patch-host` tries a step again if ssh exits with 255, and asks for a reboot only of the boot that it has seen.

**Test.** `shipped_health_command_fails_beside_a_dead_controller` failed in the one run without the fix, and passed 5 runs of 5 with it. `test_the_example_patch_command_is_safe_to_repeat` now also runs with every other connection broken.

**Cost.** A script that needs every path to work must read `doctor`'s warnings. With a wrong SSH key, `patch-host` waits for its time limit, as its first step always did.

**Review.** A tester tried to break its latest fix by reading, and it held.
