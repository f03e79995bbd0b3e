# zeros-touched-in-a-precopy-get-no-memory: a guest died on pages that had been reserved for it

**Fixed** for a guest that has touched all but about 1/64 of its memory. Found by an independent attempt to break [an earlier fix](memory-sparse-guest-dies-beside-its-own-reservation.md), by a model.

**How it showed.** A guest without `huge_pages` read pages of zeros after a hybrid move had copied them as holes. Its whole size was reserved. A program that waited for room on the full tmpfs took the reservation as it was freed, and the guest died.

**Cause.** A hole that is read stays clean, so it is never sent again, and no answer names it as touched.

**Fix.** Once a guest needs all of its pages, they are reserved in place, and none is made a hole again.
In a guest that has touched less, such a page still arrives as a hole. Like any untouched page, its room is then kept from other guests, but not from other programs.

**Tests.** `zeros_touched_in_a_precopy_get_no_memory` in tests/bugs, and `ShortHost.ASparseImageThatNeedsEveryPageNeverGivesOneUp`.

**Cost.** A guest that has touched nearly all of its memory is given the rest.
