# cells-unlisted-host-returns: a host that was taken out of the hosts file was shown again by its first cell

**Fixed.**

**How it showed.** A host changed its cell, and was later taken out of the file. It and its guest were then listed in both cells, and the guest's name got 409 (P29, P36, P105).

**Found by.** A tester of the controller's fixes.

**Cause.** The first cell took a host that was in no cell for one that had been given back, and loaded its old records.

**Fix.** Such a host stays set aside if another cell has taken it over and has not released it. A cell that is not in the file and never heard the host does not count, since it may have been a slip.

**Test.** `unlisted_host_brings_back_old_guests` failed in its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** Each election reads the other cells' records of hosts once more, if the cell has set aside a host that is in no cell. If a slip gives a host to another real cell and its line is then removed, that cell keeps it, unheard, until the line is put back.

**Review.** On real processes, a tester gave a host with a guest to another cell four times, through three cells. Each time it was then taken out of the file, and every controller was killed in turn. The host and its guest were always listed once, in their last cell. They also were after each of 210 random steps, among them changes of cell, slips, moves and deletions.
