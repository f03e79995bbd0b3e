# api-three-creations: three racing requests gave one name to two guests

**Fixed.**

**Found by.** Reading the code, and then on real processes.

**How it showed.** One request had reserved a name and searched the cells when its controller stalled. A second, for the same cell, could not reach the other cell's leader, and got 503. A third was for that other cell. The first and the third both got 201.

**Cause.** Requests for one cell shared a reservation in the store, and the last to write it erased it when it ended, though another was still under way.

**Fix.** Each request writes a reservation of its own, and reads the name's others in the same transaction. It goes on only if all are for its cell, and it erases only its own. Only once the leader has answered it, and so would refuse the earlier requests as overtaken, does it erase theirs too.

**Test.** `three_creations_share_a_name` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** Requests for other cells get 503 for up to a minute after a creation whose outcome is unknown, unless a repeat reaches the leader. The reservation's key is now `ferry/new-vms/NAME/NONCE`.

**Review.** A tester raced nine requests for each of 120 names, over two cells and three controllers, with and without a host and some too large to fit, while a controller was paused for up to 0.9 s. No name was created twice, and every confirmed guest existed where it was asked for. A name whose requests had all failed could be refused with 503 for some time. In the one run that waited, all seven such names were created within 33 s.
