# other-program-takes-a-sparse-guests-room: a partly touched guest's reservation was not safe from other programs

**Fixed.** Found by a model, while it mended [a twin](memory-sparse-guest-dies-beside-its-own-reservation.md).

**How it showed.** A guest without `huge_pages` has touched a part of its memory, and another program keeps writing to its destination's full `small_images`.
The guest may then wait, split, until there is room. And a page of zeros that it first read during a pre-copy arrives with no memory, so it can die of that page as of one that it never touched.

**Cause.** The destination knows how many pages will come, but not which. On a full tmpfs it must free a spare page before it writes the real one. A hole that is read stays clean, so no answer names it.

**What was tried.** Reserving in place mends both for a guest that needs all of its pages. For any other, the source would have to send the list of its touched pages before the handover.

**Fix.** Both need a tmpfs that is full while the machine still has memory, which the package's mount never is. On any smaller one, an arriving guest now takes its whole size, in place. That much was promised to it there already.
With `overcommit` the operator has chosen that a guest may outgrow its room, and the old way stays.

**Tests.** `other_program_takes_a_sparse_guests_room` in tests/bugs, in two forms, and `test_a_sparse_guest_takes_all_that_it_was_promised_on_a_tmpfs_that_can_fill`.
`test_a_sparse_guest_arrives_with_memory_for_the_zeros_that_it_had_touched` had such a tmpfs. It keeps its assertion, and now runs both with `overcommit` and with an unlimited tmpfs.
`test_a_sparse_guest_that_was_handed_over_has_its_memory_even_after_a_crash` now expects the whole size without `overcommit`.
The new test showed a twin in hybrid mode: zeros that arrived before the reservation was complete were made holes again. They now keep their memory.

**Cost.** On such a host, a guest without `huge_pages` arrives as slowly as one that has touched every page, and keeps that memory.
