# other-program-takes-an-overcommitted-guests-room: with `overcommit`, a sparse guest's reservation is still not safe from other programs

**Open.** Found by an independent check of the fix for sparse guests on a small tmpfs, by a model.

**How it shows.** A program keeps writing to the destination's full `small_images`. An idle guest then waits, split, for memory. It has not outgrown its room, since it needs only what was reserved before its handover.

**Cause.** `Inbound::pages_to_reserve` reserves in place only without `overcommit`. Otherwise a spare page is still freed before the real one is written.

**Fix.** None has been tried.

**Test.** `other_program_takes_an_overcommitted_guests_room` is expected to fail.
