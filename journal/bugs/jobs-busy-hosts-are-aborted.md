# jobs-busy-hosts-are-aborted: the moves to a busy host were aborted, and begun again, without end

**Fixed.**

**Found by.** CI, on a VM whose host was taking much of its CPU time.

**How it showed.** In `in-flight-2000`, 89 destinations were called silent within 10 s of the job's start, and nearly every move was aborted. It comes on demand on ten cores.
With a leader that had enough CPU, the log had over 16,000 such endings after 75 s, and 2 moves had begun.

**Cause.** An agent launched all the guests of one set of orders in one turn, and sent no report meanwhile. Twenty took over 3 s. The leader then aborted them all, and gave the same work to another host.
A move that merely waited behind the others was aborted after 10 s.

**Fix.** An agent launches guests for 0.2 s in each tick, and reports between (`host_guests.cc`). It reserves a small guest's memory on one thread, and not on eight.
If either host of a move has had 8 moves at once, the leader waits for 10 s of silence. It also allows 2 s more for each of those moves, counted from when the destination's queue last got shorter (`jobs.cc`).

**Test.** `HostGuests.ReportsGoOutBetweenSlowLaunches` and `Jobs.OnlyAHostWithACrowdOfMovesMayBeSilentForAWhile`. Each fails when its part of the fix is taken out. [transport-overwork](transport-overwork.md) has the runs of the scenario.

**Cost.** In such a crowd, a move whose destination is dead is tried elsewhere after 10 s and not 3 s. One of 20 that can't connect is tried elsewhere after 50 s or more, and not 10 s. Its guest runs meanwhile.

**Review.** A tester read the change, ran no crowd, and found no fault. Only moves that have not committed wait longer, and a launch that is put off is tried again at each tick.
