# jobs-hold-from-another-cell: a roll flashed a patch that had halted a roll in another cell

**Fixed.**

**Found by.** A tester of the core, and a tester of the operator's tools.

**How it showed.** A roll halted in one cell. A roll of the same level in another cell patched a host when it was submitted, or when its controller restarted (P84).

**Cause.** Such a hold comes as news, twice a second, and a roll of one cell did not wait for the first. A controller that had just started also gave news before the other cells had answered it.

**Fix.** In a fleet of several cells, a roll that names a level is held until its leader has news of it. That is given only once every other cell has answered that controller since its start. After that, a cell that does not answer counts as it last did.

**Test.** `restart_releases_a_held_roll` and `new_roll_ignores_a_halt_in_another_cell` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** Such a roll starts, and goes on after an election, up to a second later. After a controller's restart it also waits until every cell has a leader.

**Review.** A developer who did not write the fix tried to break it, only by reading. It held, within what the fix says of a cell that has stopped answering.
