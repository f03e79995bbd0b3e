# store-one-members-word: a controller took one checked member's word

**Fixed.** Found by a reading of the promises, by a model.

**How it showed.** A controller that could reach one member of three led its cell, against P128. A write that this member had skipped, through bad memory or a fault of etcd, could so change an answer.

**Cause.** [The store in memory](../store-in-memory.md) dropped the second word, since no damage to a disk can reach a checked member.

**Fix.** Every answer is confirmed by a second member again.

**Test.** `test_a_controller_never_takes_one_members_word`, whose scene used to expect the opposite.

**Cost.** Each call to the store is two, as in 0.3. [That was measured then](B13-damaged-disk-passes-for-sound.md): 72 moves ended each second instead of 92, and with each answer 500 ms late a cell refused most commands.
