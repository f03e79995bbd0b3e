# arriving-guest-takes-its-memory-twice: a split guest without huge pages took nearly twice its size

**Fixed.** Found by an independent check of the handover, by a model.

**How it showed.** A guest of 64 MiB that read its pages of zeros took 118 MiB on its destination, with no fault. In a cgroup the kernel killed a guest for it.

**Cause.** The destination reserves spare pages for all that the source has allocated. Only a write of data freed one. A fault on a page of zeros took a further page.

**Fix.** There is now one rule, in `SparePages`: each page that the image gains frees a spare one, and each that it loses adds one. It covers data, zeros, faults on holes, and pre-copied pages that have become holes.

**Tests.** `arriving_guest_takes_its_memory_twice` and `arriving_guest_is_killed_by_the_kernel` in tests/bugs, and `ShortHost.ASparseImageHoldsJustItsReservationWhateverBecomesOfItsPages`.

**Cost.** A split guest's fault on a hole makes three more system calls. Guests with `huge_pages` pay nothing.
