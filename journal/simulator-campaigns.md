# The simulator's long campaigns

*2027-01-08*

These are the long runs of [the simulator](../tests/sim/README.md), oldest first.

| commit | seeds | failed |
| --- | --- | --- |
| up to `9a79150`, in two halves with a fix between | 1 to 1,000,000 | 419854 (a redial that never came), 534370 (a false loss after the store forgot), 590778 (a host called safe too soon) |
| `f1aa88f` | a million: 3.0 billion steps, 4,873 simulated hours, in 460 s | none |
| `8757d92`, with a [stricter checker](replaced-checks.md) | 2,000,001 to 3,000,000 | 2486498 |
| `bca51cd`, with the agent's own decisions, fewer excuses and faults aimed at a store that forgets | 10,000,001 to 11,000,000 | 10271819 (a move left *lost* after a retraction) |
| `9c17d67`, which fixes that | the same: 2.5 billion steps, 6,263 simulated hours, in 407 s on 10 cores | none |
| `7466232`, with the last change to the pacer | 20,000,001 to 21,000,000: 2.6 billion steps, 6,276 simulated hours, in 440 s on 8 cores | none |
| `7466232`, with [fewer excuses](replaced-checks.md) | 30,000,001 to 30,220,000 | 30029978 (a guest lost on a declaration that had been withdrawn) |
| `28294ec`, which fixes that, and whose checker would catch it | the same | none |
| `28294ec` | 753,555 from 40,000,001, when time ran out | 40013040 and 40094493: [the checker's error](replaced-checks.md); they pass with the one that replaced it |
| `6723039`, with lying hosts, canaries and further pre-copy passes | 3 million from 200,000,000 | about 300, nearly all from two bugs: a wrong page after a repeated fetch, and a canary that waited for ever. Four others: a patch after a halt, and a liar's invented move |
| `f316ef4` | 3 million from 300,000,000: 9.5 billion steps, in 160 s on 160 cores | 300854728 and 301412463 (a canary that waited for ever), 300774674 and 301086954 (a liar's invented move was shown), 301914431 (a stale frame was rejected but not counted) |
| `c5f918b` | 3 million from 400,000,000 | 401657261 (a liar kept a guest *lost* after its host, wrongly declared dead, had returned) |
| `12ea17f` | 3 million from 500,000,000 | 500112389, 501205735, 500056588 and 501118919, each with a [lying host](lying-hosts.md) |
| the same leader, with an intruder in every run | 30,000 | 35, of which 3 lost a guest |
| `fea1c97`, which fixes those | 600,000 with intruders from 600,000,000, and a million from 610,000,000 | 12 in rolls; 600207550 (a liar retracted a loss); 600477105 and 600532472 (a forgotten move got no verdict); 610363946 (a dead source's last frame retracted a loss) |
| `e9a6652`, with former hosts that lie, and a patch command | 1.5 million with intruders from 620,000,000, and 3 million from 630,000,000 | 134: 62 in rolls, 18 crashes in the link to a guest, 16 with a liar, and 38 by [the checker's error](replaced-checks.md) |
| `1284f90` and `e46ad0b`, which fix those | 170,000 with intruders from 640,000,000, and 140,000 from 650,000,000 | none |
| `4b4527e` | 3 million from 660,000,000, and about a million with intruders from 670,000,000 | ten crashes (an answer to Run after Halt had overtaken it); 660797254 and 660833455 (an orphan presumed lost as its source returned); 670293122 (a move from a dead liar never ended). All are fixed. **Not fixed:** 670640956 and 670860606 |
| `96d69d5`, with those fixes | 3 million from 680,000,000: 9.6 billion steps, 19,670 simulated hours | 680712450 (a creation was called failed while its repeated order was on its way) and 681092320 (a host that had won a dispute was refused its own guest) |
| `dce62c1`, with [conflicts and insiders](conflict.md) | 500,000 from 710,000,000, with `--intruders 40` | 710280336, 710296757 and 710435042. The first two are fixed; the last is [allowed](../tests/sim/README.md#what-the-checker-allows) |
| `f161852` | 200,000 from 730,000,000, with `--intruders 30` | 730137100 and 730173809, after a conflict was settled, which are fixed; 730066627, 730092938 and 730124504, in rolls |
| `e4f56af3` | 3 million from 900,000,000, a third with `--intruders 30` | 21. In 18, such as 901512609, a canary was said to have passed empty while guests waited; none waited when it passed, and [the checker looked later](replaced-checks.md). The other three are fixed: 902073973 (a patch began 14 ms after a hang was reported), 900330218 (a guest whose loss was retracted hung without holding the roll) and 902859493 (a liar claimed a guest first, and deleting that claim hid the real one) |
| `d2ea8d02`, and a little earlier | 640,000 from 913,000,000, half with `--intruders 30` | none |
| `cd5ff09e` | 600,000 from 915,000,000, half with `--intruders 30` | 915217244 (a patch began as another host failed) and 915750289 (a dead guest stayed in a move that never ended). Both are fixed |
| `6a2bb694` | 2 million from 920,000,000 and 930,000,000, about half with `--intruders 30` | 930107562 and 930137342, with `--intruders 30`. [Both are fixed](bugs/B40-false-verdicts-in-the-simulator.md) |
| `d8ff24c` | parts of 600,000 from 3,900,000,000 | about one in 30,000: most by [the checker's error](bugs/suite-simulator-misses-a-deletion.md), three with [a false conflict](bugs/returned-guest-gets-a-new-key.md), and one with [a false loss](bugs/old-settlement-loses-a-moved-guest.md). All are fixed |
| `dd97e82`, which fixes those | 850,000 from 3,900,150,000 | 3900909301 ([an evacuation failed for an image that nobody needed](bugs/jobs-orphan-of-an-aborted-move.md)), which is fixed |
| `c6d4cbf` | 500,000 from 4,100,030,000, with `--restores --intruders 20` | none |
| `4991dea`, before [one more fix](bugs/jobs-arrival-is-not-counted.md) | a million from 4,500,000,000: 3.4 billion steps, 7,210 simulated hours, in 325 s | 4500624750, by [the checker's error](replaced-checks.md). It passes with the mended check |

In 930107562 both ends of a move are wrongly declared dead, its guest is deleted, and the two return and finish the move. The guest was then shown in a false conflict.
In 930137342 a liar claims a guest while it is being patched. A new leader then takes its own record for an old one, and a cancellation opens the liar, whose patch nobody saw succeed.
In 670640956 a restored store shows a move to the liar as under way, and the liar then has an invented move shown as completed.
That is a false alarm, which [the threat model](../docs/security.md#a-host-that-lies) now allows.
670860606 is the checker's error: a source's guest is killed 12 µs before the commit, and the checker doesn't know that its agent
goes on serving the image. So it rejects a retraction that is true.

But for 670640956 and the checker's errors, each failure was a bug, and has a fix and a unit test.
Seed 2486498 took [another design](what-lost-means.md).
Fresh seeds were still finding about one bug in a million on the last day, so there are probably more.

## The rules of rolls and placement
The checker gained rules for soaks, widths, a move's rules and "fits nowhere", and the runs gained policies, selectors, crowded cells and more jobs at once.
The first 33,000 seeds found [three](bugs/jobs-anothers-selector-fails-a-job.md) [bugs](bugs/rolls-roll-and-move-await-a-canary.md) [in Ferry](bugs/rolls-left-out-canary-frees-its-place.md), and three errors in the new rules.

| seeds, all with policies and widths | objections |
| --- | --- |
| 60,000, and 15,000 with `--restores` | one, to a width: [a host that was called dead](bugs/rolls-host-called-dead-keeps-its-turn.md) |
| 3,000 grey | none |
| 37,000, and 15,000 with `--restores`, with that fix and a draft of the next fixes of rolls | two to a width, and [one hang](bugs/rolls-move-keeps-an-empty-canary-soaking.md) |

In both of the last two widths, an operator retried a failed host while it was silent or off. It was patched again while another of its kind was unproven, since such a retry takes no canary's place.
[That bug](bugs/rolls-retried-host-is-patched-beside-a-canary.md) and the hang have since been fixed. Policies, selectors and the rule for widths still need `--policies`.
So do runs with more jobs at once. One of 16,000 later seeds had such a run end with "the last job is failed": the operator took every host for open while a cancelled job's order to close one was still on its way. That is the simulator's error, and has not been mended.

After the fixes of retried hosts and restored rolls, 30,000 seeds from 5,130,000,000 ran with `--restores`. Two failed, and both fail without those fixes too. Neither has been mended.
In 5130008142 the checker crashes, as a leader calls a guest lost that the checker has no entry for. In 5130003240 a patch begins while a patched host is silent. By its trace, an unpatched host of that rack had just been silent too, which the leader saw and the checker did not.
