# transport-stolen-cores: moves are several times slower on a machine that keeps losing its cores

**Open.**

**Found by.** The suite, on a VM whose host was busy.

**How it showed.** In one run of the scenarios at `a0e2bb1`, `drain-rack` and `one-guest-8gib` ran out of time, and the other 87 passed. `one-guest-8gib` sent 470 Mbit/s on a link of 10 Gbit/s. The lab saw no promise broken, but it can't replay the memory of the four guests that were still moving.
We did not measure the stolen time during those two runs. Three minutes after the second, the host was taking a third of the machine's CPU time.

It comes on demand under [stolen_cores.py](../experiments/stolen_cores.py), which takes each of four cores away for 4 ms at a time, 40% of the time. The machine was busy with other work too.

| `one-guest-10g` on four cores | time split, s |
| --- | --- |
| at `a0e2bb1`, with no core taken | 6 |
| at `a0e2bb1` | 44 and 45 |
| at `b78d7c1`, before [the latest changes to the pacer](transport-crawl.md) | 30 and 46 |

**Cause.** Not shown. The agents were mostly idle, so it is not a want of CPU as such. The pacer may take each late acknowledgement for a queue, and the window may be too small to bridge a late thread.

**What was tried.** No fix, for lack of time. A log of the pacer's rounds under that script would tell the two apart.

**Test.** Those two scenarios are expected to fail, but only if the job ran out of time while the machine's host took at least a tenth of its CPU time, over 2 GiB was sent, and no guest waited longer than its faults explain.
Pages must also have flowed to the end: a guest got one in the last 2 s, and none had been blocked or stopped for that long.
A fault that the job never reached is a part of that symptom. Any other violation fails them, and their limits are unchanged. The script is not in the suite, since it would disturb the tests beside it.

**Cost.** None.
