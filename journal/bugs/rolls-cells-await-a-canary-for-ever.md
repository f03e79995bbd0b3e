# rolls-cells-await-a-canary-for-ever: a cell waited for a canary that no other cell would ever pass

**Fixed.** Found by an independent check of recorded histories, by a model.

**How it showed.** With no fault, a roll stood still and gave no reason. Either one cell had given up on a guest while its canary soaked empty, or two cells each waited for the other to try one kind of hardware.

**Cause.** Only a plan ended an empty soak while guests waited, and a part that has given up makes none. And a cell told only the state of its slowest kind, so a second kind hid that it waited for the first.

**Fix.** Such a canary gives way when its soak ends. A cell now says for each kind whether it waits.

**Cost.** None.

**Test.** `roll_awaits_the_canary_of_a_cell_that_gave_up` and `cells_await_each_others_canary`.
