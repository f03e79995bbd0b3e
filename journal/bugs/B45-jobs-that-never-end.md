# B45: an urgent evacuation waited for ever behind a job that stood still

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** In three ways. A move had been prepared for a roll that was then paused under a new leader, or put off. A `migrate` job booked for next week kept its guest, and the dry run left that guest out. And the only room was kept for a large guest that could not move.

**Cause.** Each was a claim that outlasted its owner's ability to use it.

**Fix.** A prepared move is aborted when its job is paused, halted or put off, whichever leader prepared it. While a job is held, its waiting moves are aborted if an urgent job is running. A `migrate` job gives its guest up to the job of its host while it stands still or its destination is silent, and always to an urgent evacuation; it fails, saying so, if the guest then goes to another host than it named. No room is kept for a guest that may not go there, and an urgent job takes room that is kept for other jobs or for guests on silent hosts.

**Test.** `prepared_move_blocks_urgent_evacuation` (also `postponed`), `idle_migrate_job_pins_its_guest` and `room_is_held_for_a_guest_that_cannot_move` all failed before the fix; `silent` was added. Each case then passed 5 runs of 5, on a loaded machine. There are unit tests in `jobs_test.cc` and `planner_test.cc`, and `Planner.KeepsTheOnlyHoleForTheLargeGuest` is unchanged.

**Cost.** An urgent job may take the only hole of another job's large guest, and may cost a held pre-copy what it has copied. An urgent evacuation of a host that another evacuation is already at work on is still refused, with a 409 that names that job.

**Review.** A second reader showed on running processes that an evacuation booked for later made an urgent one get 409 (`idle_evacuation_blocks_an_urgent_one`). The urgent one now borrows the host. The other takes it back afterwards, and doesn't end before it has seen it empty.
