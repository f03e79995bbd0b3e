# rolls-harm-holds-only-some-rolls: a roll flashed on although its patch had done harm elsewhere

**Fixed.** Found by an independent check of overlapping jobs, by a model.

**How it shows.** A bricked canary did not hold a second roll in its own cell. A guest that died on a pilot rack halted a roll but left the patch trusted, and in another cell halted nothing. A host that failed with a later patch held the roll of its earlier one. A cell that was cut off was taken to have no bad news. A roll that another held had no `held`.

**Cause.** Each source of doubt had its own rule, with its own gaps.

**Fix.** jobs/doubts.cc has them all. A roll is held by every other roll of its level, in any cell. Each cell tells of its lost guests and unwell hosts by level, even if it has no roll. A halt for harm is stored as such. A cell's answer lasts 3 s. A first draft let a new roll start on answers from before it was submitted, and failed 2 runs of 9.

**Tests.** `bricked_host_holds_no_roll_of_its_own_cell`, `loss_on_a_pilot_leaves_the_patch_trusted`, `loss_on_another_cells_pilot_halts_nothing`, `cut_hides_another_cells_halt`, `another_patchs_failure_holds_a_roll` and `hold_by_another_cells_roll_is_not_shown`.

**Cost.** A silent host with the roll's level now holds it from any cell, until that host is back or cordoned. So does any cell that has no leader.
