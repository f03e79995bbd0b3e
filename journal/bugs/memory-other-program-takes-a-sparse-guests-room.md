# other-program-takes-a-sparse-guests-room: a partly touched guest's reservation is not safe from other programs

**Open.** Found by a model, while it mended [a twin](memory-sparse-guest-dies-beside-its-own-reservation.md).

**How it shows.** A guest without `huge_pages` has touched a part of its memory, and another program keeps writing to its destination's full `small_images`.
The guest may then wait, split, until there is room. And a page of zeros that it first read during a pre-copy arrives with no memory, so it can die of that page as of one that it never touched.

**Cause.** The destination knows how many pages will come, but not which. On a full tmpfs it must free a spare page before it writes the real one. A hole that is read stays clean, so no answer names it.

**What was tried.** Reserving in place mends both for a guest that needs all of its pages. For any other, the source would have to send the list of its touched pages before the handover.

**Test.** `other_program_takes_a_sparse_guests_room` in tests/bugs, in two forms, which are expected to fail.
