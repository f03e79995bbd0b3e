# transport-overwork: hosts with many moves and too little CPU made themselves slower still

**Partly fixed.** An agent with 20 moves now keeps promise 4 with a twenty-eighth of a core, [not always with a fortieth](transport-late-host-keeps-a-hung-stream.md), and not with a sixtieth. The last section is today's, and the rest is as 0.4 left it.

**Found by.** CI, on a VM whose host was taking much of its CPU time.

**How it showed.** In `in-flight-2000`, 104 guests were frozen for 10 to 21 s while their paths were whole, and 16 resumed late. The agents logged about 13,000 pauses, most with no fault. It comes on demand on ten cores.

**Cause.** A thread that waits for a core looks like a dead path from both ends. So every move pinged, probed and dialled again, and those handshakes made all threads later.
A handshake that was late was thrown away and begun again: one move went through seven epochs in 17 s. The moves that had resumed took the CPU that the others needed.

**Fix.** A host with 16 moves or more notices that its timers are late (`overwork.h`), and tells its peers. Those paths then count as [congested](../../docs/internals/congestion.md#storms), handshakes get longer, and bulk transfer yields to them.

**What is left.** We ran the scenario with 1,200 guests and 120 hosts on ten cores, once for each step, with [the leader's](jobs-busy-hosts-are-aborted.md) and [the lab's](suite-lab-starves.md) fixes. The machine's speed varied between runs, so they compare only roughly.

| step | job, s | slowest resume, s | violations |
| --- | --- | --- | --- |
| the paths count as congested | 145 | 27.9 | 116 |
| bulk yields to handshakes | 189 | 12.5 | 23 |
| the handshakes' threads get short time slices | about 220 | 27.3 or more | 77 |
| probes get longer | 223 | 22.1 | 74 |
| handshakes get longer | 192 | 13.1 | 9 |

Every violation was a late resume or a guest that stood for over 10 s. In the last run all nine were on one pair of hosts, whose streams hung while moves were still starting. An overworked host waits for 3 s before it probes, and then 20 handshakes need their share of the CPU.
The whole scenario on ten cores, run only at the first step, had all 2,000 in flight after 300 s, and ran out of time.
The runs had a limit of 8 moves, and not 16, so a host stayed overworked until more of its moves had ended. With 8, `storm-thinnest` failed on a full machine: its hosts have 10 moves each, and 29 moves sat out a cut of 4 s without a pause.

The fix then made a calm run late: at full size on 32 cores, which this scenario fills, one move of 492 took 10.1 s to leave a hung stream. It had waited 3 s before it probed, and then behind the other moves' handshakes. A host that is only overworked now probes after 1.5 s. In the one run since, on 26 cores beside other work, the slowest resume took 5.6 s.

A smaller scene shows it on demand: that scenario with 320 guests on 32 hosts, on three cores. The slowest resume took 4.7 s. With 45% of each core [taken](../experiments/stolen_cores_and_timers.py), which leaves a twentieth for each host, 86 were late, the slowest at 30.6 s.
A fault then waits 0.6 s on a whole path, and one pair's twenty handshakes ended in bunches, seconds apart. [Larger fetches](transport-crawl.md) did not help: the slowest took 29.1 s, and more were late. So the pacer is not what is left of this bug.
Nor is [the queue of dials](../crowds-on-one-link.md#short-of-cpu). Use 300 guests or more. With fewer the lab has no priority, took up to 12 s to inject a hang, and counted that against the resume.

**Test.** The tests of `Overwork`, `DestinationChannel.BothEndsWaitLongerWhileEitherIsOverworked` and `DestinationChannel.AnOverworkedMoveLeavesRoomForHandshakesButNeverStops`. Each fails when its part of the fix is taken out.
`AnOverworkedHostProbesAHungStreamInTimeForItsSlowHandshakes` covers the earlier probe. It passed without that fix at first, because its channel had never made progress, so the wait was long over. It has been mended, and now fails without it.
`AnOverworkedHostKeepsASlowProbeAndIsSlowToBlameThePacketsSize` and `AnOverworkedHostKeepsADialThatMayBeWaitingForItsTurn` were added later, and fail without the longer waits for a probe, for small segments and for a dial.
The unit tests don't notice if the destination fails to tell its path finder that it is only overworked. What is left shows only in the scenario. That is expected to fail if tasks waited for cores for 30 s of its run, the job took over 115 s, and all that the lab reports is that at most 100 guests resumed late, by under 30 s each.

**Cost.** On an overworked host a hung stream is probed after 1.5 s, and a cut is a pause after 6 s. Its bulk transfer is a trickle while lanes connect. Heartbeats have a new field.

**Review.** A tester read the change, and found no way to lose or mix up a page: it changes only waits and the pace of bulk fetches. No overworked host was tried on real processes. By reading, a path that drops large packets is left later: 3 s before a probe, and 4 s more before small segments, which is most of promise 4's 10 s. The table's runs were all made before the limit became 16.

**Review.** A tester tried to break the earlier probe, only by reading. It changes one wait, and can't lose a page. A stream that hangs while its move is still rationed, as after a resume, counts as congested and still waits 3 s. Earlier probes also mean more handshakes, which were this bug's cause, and no run on ten cores has been made with them.

## After 0.4
**Causes.** We logged each step of each dial, with 320 guests and 32 hosts on two cores. Most of a late resume was spent before its handshake, or on one that was thrown away.
1. A socket counted as old after 450 ms, and an old one that connected on a short path was dropped for a fresh one. A thread that was that late dropped connection after connection.
2. Each turn in the queue of dials cost a wake-up of that thread. With the first cause, a dial took 3 to 8 s to send its first byte.
3. When a channel was given up, its probe was dropped too, however far it had come, and a new dial joined the queue.
4. A proved probe waited four times as long as its pong had taken, and was pinged again meanwhile.
5. A host with under 16 moves is never overworked, and gave each dial up after 1.5 s, before its late thread had come to it.

**Fix.** No SYN is sent beside one that has been answered. An overworked host's urgent dials don't queue, its probe stands in for a channel that is given up, and a proved probe takes over at once. On any host, a dial whose thread is late gets 5 s for each step.

| hung streams in the first minute of that scene, one run each, at a load of 260 to 310 on 32 cores | slowest resume, s | late resumes and blocks |
| --- | --- | --- |
| as it was | 16.3, and 25.6 in a whole run | 21, and 38 |
| with only the fixes for [thin links](B46-thin-link.md) | 25.4 | 77 |
| and causes 2, 3 and 4 | 13.3 | 8 |
| and cause 1 | 9.4 | 0 |

The fifth cause showed in `storm-thinnest` on less than one core. Its fix has a unit test, and that scene was not run again.

| `overworked_pair_resumes_late`: the slowest resume, s | before | after |
| --- | --- | --- |
| a fortieth of a core, a hang | 9.8 | 7.2 to 9.9 in four runs; 4.3 to 9.4 in three of a pre-copy |
| a sixtieth, a hang | 20.8; 13.8 for a pre-copy | 10.3; 9.6 |
| a sixtieth, a cut | 11.7 | 6.4 |

**What is left.** A handshake cost each end about 2 ms, and its thread got under 1% of a core while it was ready to run, since the agent's other threads share what the agent gets. So twenty take about 5 s.
With all of the agent's share they would fit in 10 s on 1/250 of a core, which is the floor for these handshakes. Between that and a fortieth it is still a bug. A higher weight for that thread, and one handshake for a pair of hosts, were not tried.

**Test.** `overworked_pair_resumes_late` gives each agent a twentieth of a core, and must pass. With `PARTS=80` it is expected to fail. A fortieth is too near the limit for the suite, so the causes are held by unit tests:
`ALateThreadKeepsAConnectionThatOpenedPromptly`, `AnOverworkedHostsProbeStandsInForAChannelThatIsGivenUp`, `AnOverworkedHostTakesAProbeAsSoonAsItIsProved` and `ADialWaitsForItsLateThreadButNotForEver`. The second cause has none. `in-flight-2000` has no excuse any more.

**Cost.** One `poll` for each waiting socket before a further SYN. An overworked host may put all of its urgent handshakes on a thin link at once. In one run of `storm-thin-uplink` on six shared cores, the slowest resume took 2.1 s.
