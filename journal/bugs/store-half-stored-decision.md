# store-half-stored-decision: a leader that died in a large write left half of it

**Fixed.**

**How it showed.** 125 guests waited for an evacuation, their host lost power, and the controller was killed as it stored that. The job ended `completed`, with no guest lost.
In another scene an urgent evacuation of 201 hosts took one from a roll, which then completed without patching or naming it. That breaks P40, P60, P72, P88 and P104.

**Found by.** A tester of the core and of the promises.

**Cause.** A transaction holds 127 records or about 512 KiB. A larger write took several, with the jobs last, and the next leader took the part that was stored for all of it.

**Fix.** Such a write now begins with a copy of all of itself, under the cell's key `unfinished`, and its last transaction erases that. A leader that finds the key finishes the write before it loads anything.

By reading, another cell that takes over a host still sees only the stored part, if the cell that was writing is merged away and never has a leader again.

**Test.** `half_stored_decision roll` failed in 3 runs of 3 before, and passed 5 of 5 after. With `loss` it failed in 3 of 3 before and passed its one run after; the suite leaves that out, as it starts 125 guests.
`Records.ALeaderLoadsAllOfAWriteOrNoneOfIt` cuts a write short at each transaction, and the next leader's repair too.

**Cost.** A write that needs several transactions sends its bytes twice. Smaller ones are as they were.

**Review.** A tester killed a real controller in each of 12 writes of 600 hosts and a job, and killed the next one in its repair. Each time the job was there afterwards and nothing was left over; in the six where that was checked, all 600 hosts named it. Values of over 512 KiB were only read about. One thing broke, in one run: an unreleased build from before this fix led the cell in between and ignored `unfinished`, and the next leader then wrote it over a later cordon. No release can do that, as 0.2 runs with no other.
