# keys-folder-of-0-2: in a fleet that 0.2 set up, a rotation said that every member of the store lags

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** Every member had taken the step `trust`, and `ferry keys rotate switch` named them all as lagging. The only way on that it offered was `--force`, which also drops the check of hosts and controllers.

**Cause.** The command calls each member at the address in `store/NAME/url`. 0.2 wrote no such file, and a member with no address counted as one that had not answered.

**Fix.** The command says that the address is missing, and to run `ferry init FOLDER --store NAME=ADDRESS ...` once. That writes the files, and keeps the certificates.

**Test.** `fleet_of_0_2_cannot_rotate` removes the file from a new folder. It failed in the one run without the fix, and passed 5 runs of 5 with it. The advice also worked in one run on a folder that 0.2 itself had made, with three members.

**Cost.** One more command before an upgraded fleet's first rotation.

**Review.** A tester read it, and found no gap. On real processes, `--force` still took the step without the address.
