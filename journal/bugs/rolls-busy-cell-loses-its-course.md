# rolls-busy-cell-loses-its-course: a job that had passed its rehearsal failed half way in a busy cell

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** In nearly full cells under fake time, 3 of 200 jobs failed beside a booked move, and 2 of 2,000 through elections. On real processes, one old loss or one notice was enough.

**Cause.** A job looked ahead only while it was alone in a small cell with no troubled guest and no notice. A pause or an election dropped its course, and a fresh rehearsal might not find it again.

**Fix.** It looks ahead beside moves of single guests, idle rolls, old losses and notices, and keeps its course while it stands still. A booked guest may step aside. A job that is stuck with no course tries up to 400 short detours, in a cell of any size, unless a policy says what to do.

**Cost.** Up to six more moves for a detour. The search is not complete, and at a million hosts times guests it makes one try. [Two jobs](rolls-second-job-takes-the-room-of-the-first.md) now look ahead together.

**Test.** `FullCells.*`, and `old_loss_lets_a_roll_leave_its_rehearsal`. The large scene is a small cell with the limit set to 0.
