# returned-guests-move-stays-lost: a guest came back after it was deleted as lost, and its move stayed `lost`

**Fixed.**

**Found by.** A tester of the core, while checking the promises.

**How it showed.** A rack was cut off in mid-move. Both ends were wrongly declared dead, and the lost guest was deleted. The hosts ended the move by themselves, and returned. The guest was listed as running, beside a move that stayed `lost`.

**Cause.** Such a move was given back to its guest only while one of its ends still listed it ([B40](B40-false-verdicts-in-the-simulator.md)).

**Fix.** When a host brings a deleted guest back, each lost move of that guest of which the host was an end is judged afresh.

**Test.** `returned_guests_move_stays_lost`, which failed 4 runs of 4 before the fix, and `VerdictsWithoutProbe.ItsMoveGetsItsTrueEndThoughThatCameWhileItsHostsWereUnheard`, which fails without it.

**Cost.** The leader looks through its moves once for each guest that comes back.

**Review.** On real processes, a tester added an election between the deletion and the return, and in another run left the source switched off for good. The move was `completed` each time, also after one more election. Its job had ended by then, and still says that a guest was lost, as it does without the deletion.
