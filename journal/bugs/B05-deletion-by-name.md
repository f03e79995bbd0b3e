# B5: deleting a guest by its name destroyed another guest

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** In three ways. `ferry vm delete NAME` destroyed a running namesake in another cell. A stolen host key gave a dead false guest the uid of a real one as its name, and deleting that name destroyed the real guest. And `ferry migration explain NAME` told of a deleted guest's loss, and advised deleting the name, which a healthy guest had taken.

**Cause.** A look at one guest took the first cell that answered. Within a cell a uid beat a name, without any doubt being shown. Advice gave names.

**Fix.** A name is resolved in every cell, and gets 409 if two guests have it. No guest is changed by its name while a cell is silent. `ferry vm delete` resolves its argument by a list, which needs every cell and holds both the guest with that uid and those with that name, and it refuses unless there is exactly one. `explain` and `abort` mean the moves of the guest that has the name now, and advice gives uids.

**Test.** `delete_by_name_destroys_a_namesake`, `deleting_a_false_guest_destroys_a_real_one`, `explain_advises_deleting_a_healthy_guest` and `change_by_name_ignores_a_silent_cell` each failed before the fix, and passed 5 runs of 5. The first three now give `--yes`: the question that 0.3 asks before it deletes a running guest had hidden the bug from them.

**Cost.** While any cell has no leader, `ferry vm delete` waits, and so does any change that gives a name and not a uid. A look at a guest by its name waits for every cell to answer or fail, which takes a few seconds if a leader is frozen.

**Review.** A second reader looked for a way to pass a name for a uid, by reading, and found none. A liar in another cell that reports a real guest's uid makes its deletion get 409. That is safe, but lasts until the liar's record goes.
