# roll-and-move-await-a-canary: a roll and a move waited for each other for ever

**Fixed.** Found by the simulator, once it drew policies and `--to-hosts`.

**How it showed.** A canary could get no guest, and gave way to a host that could not be emptied. A move of a `never_canary` guest of that host waited for the canary to pass, and the roll waited for the move.

**Cause.** The guest was planned for the move. So the roll neither settled for the empty soak, nor found that all its guests were stuck.

**Fix.** While a roll's canary has given way and no other has taken its place, the roll itself plans a guest that fits only on that canary.

**Cost.** None. The first fix gave the roll every `never_canary` guest, so a move by hand to a free host never started. An independent check of the fix, by a model, found that.

**Test.** `roll_and_move_await_a_canary_that_gave_way`, `move_awaits_a_roll_without_canary`, and `OtherJobs` in room_test.cc.
