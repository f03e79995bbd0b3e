# Larger fetches, and the limits of size and speed
*2027-01-08*

**The problem.** The hybrid main job costs [4.73 s of CPU a GiB, against 0.3's 4.04](measurements-of-0.4.md). [Larger fetches](tcp-or-pacer.md) had saved a fifth, but seemed to delay another host's split guest.
A large guest also misses its targets for the blackout and the job's time.

**Nothing here was measured in whole moves on quiet cores.** The one series that was run gave no figure, as every step ran out of time.
The likely cause is a counter of the trial's own, which added an effect while a reference to an earlier one was in use. It had never been run before that series.
[The patch](experiments/cost-of-a-fetch.patch) applies to `181547a8`, and has every design as a switch, without that counter. [cpu_trials.py](experiments/cpu_trials.py) has the scenes.

## Why larger fetches delay a neighbour
The patch has a model, in which the real pacer and window drive two lanes for each host through one queue. Each host has a link of 478 MB/s. One has a split guest, and the others pre-copy.
The table gives the mean queue in µs, which is what a fault waits behind, and then the pre-copy's mean fetch in KiB. Each is the mean of eight seeds.

| the shared link, MB/s, and its hosts | 480, two | 960, four | 800, two | 2,000, two |
| --- | --- | --- | --- | --- |
| a window of 1 MiB or 4 ms | 333; 257 | 1,730; 314 | 189; 260 | 15; 256 |
| 5 MiB for every pre-copy | 5,001; 903 | 6,483; 999 | 283; 1,023 | 14; 1,024 |
| that, with a timer that samples each lane every 2 ms | 2,267; 898 | 6,327; 978 | | |
| that, on one lane | 266; 541 | 313; 713 | 165; 1,024 | 14; 1,024 |
| 5 MiB while the pacer chooses one lane | 4,092; 467 | 6,504; 526 | 304; 316 | 14; 1,024 |
| 5 MiB after 100 ms with no queue | 333; 257 | 1,730; 314 | 196; 265 | 15; 1,024 |
| **5 MiB while it gets three quarters of its host's link** | 333; 257 | 2,133; 365 | 300; 803 | 15; 1,024 |
| 1 MiB, and a round sums each lane's own rate | 288; 256 | 291; 257 | 193; 263 | 16; 256 |
| the last two together | 288; 256 | 291; 257 | 253; 824 | 16; 1,024 |

**We had guessed that the pacer only needs more samples.** The fourth row shows the larger cause. A lane's sample brings all that it has delivered since its last one, which may span several rounds.
So with two lanes some rounds seem fast and others idle, yielding fails to shrink the queue, and hosts take each other for other traffic. The eighth row suggests that today's window suffers from this too.

One lane can't be the rule, since a move needs more beside a tenant and across a fabric. Waiting for calm does well in the model, but a real round trip is noisier.
The rule in bold leaves a move on a narrow link as it is. It still lengthens the queue of a link that is only a little too narrow.
It stays in the patch until it has been measured on real processes, and two doubts are settled. The budget has since changed, so that one of a host's many moves can get its part while the link is far from full: the rule should look at the host's whole rate.
And in the pacer's unit tests, on that budget, a queue of 4.6 ms stood 4 s after three more hosts had joined such a pre-copy. We did not find out whether the rule caused it.
On a machine with no idle core, one pair of runs showed no gain from larger fetches: 2.65 against 2.68. So their gain is probably in wake-ups.

## The comparison in a blackout
It takes [7 to 8 ms, against a floor of 2](last-passes.md#the-floors). Most of that is not the digests, but work under the migration's lock.
These are one thread's milliseconds for 50,000 scattered pages of 32 GiB, in three runs of the page server alone, on a busy machine.

| | before | now | the change |
| --- | --- | --- | --- |
| listing the written pages | 2.7, 1.9, 1.4 | 2.9, 1.8, 1.3 | none |
| planning their readings | 2.7, 2.1, 2.1 | 2.0, 1.3, 1.3 | a single page needs no search for runs |
| judging the readings | 4.3, 4.0, 3.9 | 2.9, 2.1, 2.6 | each reader prefetches its digests before it takes the lock |

Both changes were kept, and should save about 2 ms. The trial also prefetched two bitmaps that Ferry does not, and Ferry prefetches the dirty bits. Neither change touches a rule of the protocol.

The patch also lets the short last passes keep the rate that the long ones had proven (`KEEP`), since [we suspect the pace](last-passes.md#the-floors) of slowing the residue. That is still not measured.

## The limits that are reached
| target | the limit |
| --- | --- |
| the main job, 2.0 s a GiB | [The floor of 1.8](page-path.md#the-roofline-and-what-is-left) counted NH's digests, at 0.16. GMAC's take [0.76](page-path.md#the-second-round-digests-the-cipher-and-more-lanes) on that processor, so its floor is 2.4. They are also as much as the whole rise since 0.3. Comparing costs no more than sending's digests, so there is about one sweep, which is the least. The rest, from 2.4 to 4.7, is no limit of physics |
| pure post-copy's CPU | Polling only through gaps of 2.5 ms [saved a quarter of the CPU, and added 28% to the calm stall](cpu.md#polling). Stall leads, so polling stays. A hybrid move that splits no guest polls only for 0.3 ms at a time, in its blackout |
| big-guest-100g, a job of 4.5 s | 32 GiB at the floor of 2.5 s a GiB, and 0.7 more for GMAC, are 100 s of CPU. That would keep 23 of the 32 cores busy, which behave like 16 and also run the guest. Eight lanes need 5.1 s for the first pass alone, at [their 54 Gbit/s](page-path.md#why-the-prototypes-gained-less-on-32-cores) |
| big-guest, 1.3 of its bound | It sends 1.17 times its data, and its protecting sweep leaves the link nearly idle for another 0.04 to 0.08 of the bound. So this design's floor is about 1.23, and it is at 1.36 |
| a tenth of the lost time, and 20 ms | [The floors](last-passes.md#the-floors) are 0.066 s and 11 ms, so both can be met. The slow residue is the largest part that is left |
| 512 GiB, 50 ms | The scan alone takes 34 ms |

## The benchmark
`./dev bench` fetched QEMU 10, but never put it in the place of the system's 7.2. It now does, and checks the version. No kept run had used it.
One run of an idle 16 GiB on 100 Gbit/s, on 32 quiet cores, gave these figures.

| | Ferry | 0.3 | QEMU 10, TLS | QEMU 10, no TLS | iperf3 |
| --- | --- | --- | --- | --- | --- |
| Gbit/s | 33.7 | 31.3 | 15.8 | 58.7 | 86.5 |
| CPU less reserving, s a GiB | 2.77 | 3.11 | 10.6 | 1.45 | 1.15 |
