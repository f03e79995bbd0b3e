# B10: one store member with a higher number made the working majority discard its disks

**Partly fixed.** A store member with an empty disk that is wrongly started with only itself listed answers as a new store until the others reach it, which takes up to 2 s, or as long as a cut lasts.

**How it showed.** A replaced machine was started with only itself listed, and the two healthy members joined its empty store. A recovery on a machine that was cut off did the same.
One flipped bit in a member's store number stopped all three.

**Cause.** Every member yielded to the highest number that it saw, even from inside a working majority. The number had no checksum, and `recover` took silence for failure.

**Fix.** A working majority never yields. Of two stores, the one that works with more voters goes on, and only one that does not work gives way to a later one.
A member whose disk is of a later store than the working one stays out and says why. Its disk records that, so it has no claim after a power cut either; nor has a store that was made with
a shorter list of members. The majority tells a member that lists only itself, and it stops. The number has a checksum. `recover` is refused while any member is silent,
unless given `--others-are-gone`. A disk of another store is set aside for good. Only a disk that the working store wholly holds is replaced at the next restart, as keeping each would fill the machine.

**Test.** `one_members_higher_number_wipes_the_store` lost 20 of 20 writes, with `FLIP=1` it stopped the store, and `cut_off_recovery_wipes_the_working_store` lost a job.
Each passed 5 runs of 5 after the fix, as did `INSIST=1`, in which the operator wrongly says that the others are gone. Two tests in `test_store.py` add a power cut to the wrong list and to that wrong word.
`member_with_a_wrong_list_answers_alone` shows what is left, and is expected to fail. Such a member can't tell its start from the first start of a store of one. A command for every first start would close that, and there was no time to try it.

**Cost.** A member that stays out needs an operator, and the store has one voter fewer until then. A restore needs the new flag. `set-aside/` is never emptied by Ferry. The file `current/store` and the members'
status have new fields; the older forms are still read. A member that is empty and lists only itself can't know of the others until they next ask for its status, which they do every 2 s, and it answers as a store of its own until then.

**Review.** A second reader stopped a working majority with one request to the status port, which claimed to come from a member that it did not list. Only a member that lists nobody else now heeds such a call, and `test_store.py` checks that.
