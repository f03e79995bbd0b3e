# jobs-roll-does-not-count-a-death: a roll completed although a guest had died while it waited

**Fixed.** Found by an independent check of the control plane, by a model.

**How it showed.** The job's total fell from 3 to 2, `lost` stayed 0, and `ferry job watch` exited with 0. An evacuation counted the same death.

**Cause.** `jobs_concerned` left such a guest out, so that its death would not halt the roll. But the halt is decided elsewhere.

**Fix.** The roll goes on past the death, counts it, and ends as `failed`.

**Test.** `roll_does_not_count_a_guest_that_died_waiting` in tests/bugs, and `Losses` in `put_off_test.cc`.

**Cost.** A long roll of a large fleet will often end as `failed` with every host patched. Its reason names the guests.
