# roll-and-move-await-a-canary: a roll and a move waited for each other for ever

**Fixed.** Found by the simulator, once it drew policies and `--to-hosts`.

**How it showed.** A canary could get no guest, and gave way to a host that could not be emptied. A move of a `never_canary` guest of that host waited for the canary to pass, and the roll waited for the move.

**Cause.** The guest was planned for the move. So the roll neither settled for the empty soak, nor found that all its guests were stuck.

**Fix.** While a roll's canary has given way and no other has taken its place, the roll plans such a guest itself.

**Cost.** In that time a move of such a guest waits, even if another host has room.

**Test.** `roll_and_move_await_a_canary_that_gave_way`, and `OtherJobs.ARollAndAMoveThatAvoidsItsCanaryDoNotAwaitEachOther`.
