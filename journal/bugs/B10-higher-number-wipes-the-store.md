# B10: one store member with a higher number made the working majority discard its disks

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A replaced machine was started with only itself listed, and the two healthy members joined its empty store. A recovery on a machine that was cut off did the same.
One flipped bit in a member's store number stopped all three.

**Cause.** Every member yielded to the highest number that it saw, even from inside a working majority. The number had no checksum, and `recover` took silence for failure.

**Fix.** A working majority never yields. Of two stores, the one that works with more voters goes on, and only one that does not work gives way to a later one.
A member whose disk is of a later store than the working one stays out and says why. Its disk records that, so it has no claim after a power cut either; nor has a store that was made with
a shorter list of members. The majority tells a member that lists only itself, and it stops. The number has a checksum. `recover` is refused while any member is silent,
unless given `--others-are-gone`. A disk of another store is set aside for good. Only a disk that the working store wholly holds is replaced at the next restart, as keeping each would fill the machine.

An empty member that listed only itself still answered as a new store until the others reached it, since a store of one first starts in the same way. Now `ferry init` names every member in each one's folder of keys.
A member that lists only itself starts only if its disk's label names nobody else or, with an empty disk, if that folder names it alone. Otherwise it waits for a corrected list, or for `recover`, which is an operator's word and is used once.
A command for every first start would have done too, but every deployment would have needed it.

**Test.** `one_members_higher_number_wipes_the_store` lost 20 of 20 writes, with `FLIP=1` it stopped the store, and `cut_off_recovery_wipes_the_working_store` lost a job.
Each passed 5 runs of 5 after the fix, as did `INSIST=1`, in which the operator wrongly says that the others are gone. Two tests in `test_store.py` add a power cut to the wrong list and to that wrong word.
`member_with_a_wrong_list_answers_alone` failed before the second fix, and passes unchanged. `test_store.py` adds a kept disk, and keys that name no members.

**Cost.** A member that stays out needs an operator, and the store has one voter fewer until then. A restore needs the new flag. `set-aside/` is never emptied by Ferry. The file `current/store` and the members'
status have new fields; the older forms are still read.
The files `member-NAME.pem` must be installed with a member's keys. Without them, or once the fleet has had other members, a store of one needs `recover` to begin.

**Review.** A second reader stopped a working majority with one request to the status port, which claimed to come from a member that it did not list. Only a member that lists nobody else now heeds such a call, and `test_store.py` checks that. A tester started two empty members that listed only each other, in stores of three and five, and got no second store.
