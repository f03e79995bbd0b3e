# transport-late-host-keeps-a-hung-stream: a pre-copy that waited for its turn could stay on a hung stream for ever

**Fixed.**

**Found by.** Repeating `overworked_pair_resumes_late` under load, after [it had failed in CI](suite-scenes-share-a-core.md).

**How it showed.** With a twentieth of a core for each agent, 3 of 35 hybrid runs had one move that resumed late, after 11.1, 23.8 and 26.5 s. The other nineteen took 7 s at most.

**Cause.** We logged each ping, probe and late poll. There were two.
1. A poll that came 500 ms late made every lane count as just heard, since its frames might be waiting unread. On an overworked host that gave 5.25 s more each time, with no end.
2. A pre-copy that waits for its turn is owed nothing, so it never pinged. It left a hung stream only after the whole 6 s of an overworked host's patience, and its handshake then competed with the moves that had resumed.

**Fix.** After a late poll, an urgent lane gets 750 ms to be read, and an overdue one gets that only once (`Side::spare`). On an overworked host, a move pings once its heartbeats are 1.5 s late.

| the slowest resume, in hybrid mode, at a load average of 105 to 185 on 32 cores | a twentieth of a core | a twenty-eighth |
| --- | --- | --- |
| before | 26.5 s; 3 runs of 75 late | over 30 s; 10 of 50 late |
| with the first change | 9.5 s in 84 runs | 10.1 s; 1 of 70 late |
| with both | 5.0 s in 48 runs | 8.4 s in 40 runs |

One run with a fortieth took 10.5 s, and one with a sixtieth over 30 s. [That bug](transport-overwork.md) is still open.
[Agents that run in turn](B49-starved-agents.md) gain too. In one run each, with periods of 1, 1.5, 2 and 3 s, they left a hung stream after 4.2, 6.4, 8.5 and 12.7 s. They had taken 4.2, 13.8, 20.5 and over 25 s.

**Test.** `AHostWhoseEveryTimerIsLateStillGivesUpASilentChannel` and `AnOverworkedMoveThatWaitsForItsTurnPingsOnceHeartbeatsCease` each fail without their change. `AHostThatWasStoppedGetsTimeToReadAfterEachStop` holds what the old rule was for.

**Cost.** An agent that is stopped twice, and reads nothing in between, now dials again. An overworked host's waiting moves may ping and probe as its others do.
