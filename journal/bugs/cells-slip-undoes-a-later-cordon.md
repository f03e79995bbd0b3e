# cells-slip-undoes-a-later-cordon: after a slip in one controller's hosts file, the next election undid a later cordon or uncordon

**Fixed.**

**Found by.** A tester of recent fixes.

**How it showed.** Only another cell's leader read a file that gave it the host, and the file was put right. The operator later cordoned the host, or uncordoned it. Its cell's next election undid that, and after a reboot a host with bad memory took guests (P15, P45, P46, P105).

**Cause.** The other cell kept a copy of the host's record, which its own cell took for news. The two were ordered by a count of liftings, which missed most, and could fall.

**Fix.** A host's record dates each change of its cordon, failed patch, evacuation, quarantine and death. A date only rises, whatever the clocks do, so a copy never outranks a later change. Of two records, the later change of each holds.

**Test.** `slip_in_one_file_loses_a_later_cordon`, in two forms. Each failed in the tester's 2 or 3 runs without the fix, and passed 5 runs of 5 with it.

**Cost.** A host's record has a new field, in place of two. If two cells take opposite orders for one host while their files differ, the controllers' clocks decide which was the later.

**Review.** A tester moved a host between two cells 66 times on real processes, with random cordons, uncordons, evacuations, reboots and restarts of the controller in between. After each step it was open or closed as last ordered. Clocks that disagree were only read about.
