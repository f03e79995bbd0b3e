# B41: a move never resumed on a path with a round trip over 0.5 s, and a host never reached its controller there

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** After a cut, a path came back with a round trip of 0.65 s, or with a full and deep queue. The move went through 22 epochs in 30 s and got no page.

**Cause.** Several waits were shorter than such a path. A dial closed each socket 450 ms after its SYN, and ended with its epoch after 1.5 s. An attempt at a controller got 300 ms.
Behind those, the silence limit was shorter than one lost packet's repair, and the limit of 1 s that we put on TCP's timeout made it send one packet at a time.

**Fix.**
- A dial keeps one socket from every 700 ms for 4 s, and leaves its sockets to the next dial to that address. If such a socket finds a short path, it is dropped, since it had no turn in the queue of dials.
- Both ends add a round trip of over 0.75 s to the silence limit, and TCP's longest timeout follows the round trip.
- On such a path, a destination with no blocked vCPU dials its bulk lanes as soon as the urgent one has connected.
- An unanswered attempt at a controller is repeated with a limit of 3 s, beside the short ones that follow.

A blocked guest needs three round trips, and a pre-copy or an idle guest five. So promise 4 can hold up to about 3 s and 1.9 s.

**Test.** `long_round_trip_never_resumes` in both modes, its `link`, and `deep-queue-after-a-cut.json` in post-copy failed before the fix.
At 0.65 s a move now resumes in 2.2 s, or 4 s in hybrid mode. At 1.6 s it takes 5.0 or 8.3 s, and a blocked guest took 7.7 s at 2.5 s. Each case of the script passed 5 runs or more, and the scenario once in each mode.

**Cost.** During an outage a dial holds about five more sockets, whose SYNs the kernel repeats, and a host one more for its controllers.

**Review.** A second reader found two bugs in the early bulk lanes, and both are fixed. A frame on a lane that had not said hello could reach a check. And those lanes waited for the whole page map, which could outlast the source's wait for their hello
(`DestinationChannel.OnALongPathBulkLanesSayHelloOnTheWelcomeAndNotAfterThePageMap`). The reader also noted that there is only one patient attempt, so on a long path each dead controller can delay a host's first report by 3 s.
Controllers still give one another 300 ms to connect.
