# sparse-guest-dies-beside-its-own-reservation: a guest died as it arrived, though all its memory was reserved

**Fixed.** Found by an independent check of the handover, by a model.

**How it showed.** The destination's tmpfs was full when the move ended. The guest touched a page of zeros that it had always had, and died of SIGBUS.

**Cause.** Zeros arrived as holes, and their memory stayed in the spare pages. The agent let the guest fill its own holes before it freed those.

**Fix.** The source names the zeros that take memory there (`Pages.touched_zeros`), and the destination gives them memory from the reservation. The rest of the reservation is freed before the userfaultfd is released.
A source of 0.4 or earlier names none. Its guest's zeros arrive as holes, and their room is free by the time that the guest can touch them.

The first attempt left a guest split in one run of three. On a full tmpfs a spare page must be freed before its successor is written, and the program that filled the folder took some in between.
A guest that has touched every page has no slack for that. So its memory is now reserved in place, and needs no exchange.

Sending such zeros as data was considered and dropped: it needs no new field, but a guest that has cleared much memory would move many times more slowly.

**Tests.** `sparse_guest_dies_beside_its_own_reservation` in tests/bugs, in three forms, and `test_a_sparse_guest_arrives_with_memory_for_the_zeros_that_it_had_touched`.

**Cost.** For a guest without `huge_pages`, the source makes one more system call for each touched page of zeros, and the destination writes that page.
In a whole handover the reservation's slack, which is 1/64 of the data and 1 MiB, is now freed inside the blackout. Older agents ignore the new field.
