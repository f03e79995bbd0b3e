# Hybrid by default: lost work, and taking turns

*2027-01-05*

**The problem.** The main job's stall hardly moved in version 0.2 (1.13 s against 1.26), because an outage freezes whoever is split. Hybrid mode
lost 0.06 s instead. But nine tenths of that was lost work, which we had not been quoting, and on a crowded link hybrid lost 1.2 s.

## Why not tune pure post-copy
A probe moved each kind of the main job's guests alone on 4 Gbit/s, with [these prototypes](experiments/cpu-probe) on `1594943`. Medians of three, on four shared cores:

| | CPU less reserving, s/GiB | calm stall, s | lost work, s |
| --- | --- | --- | --- |
| pure post-copy, as shipped | 5.46 | 0.114 | 0 |
| without polling | 2.24 | 0.197 | 0 |
| and with one AES-GCM message for each frame, and a ceiling at the link's known speed | 1.80 | 0.165 | 0 |
| and with one pre-copy pass over the busiest half | 1.57 | 0.048 | 0.011 |
| hybrid, without polling, with those frames and that ceiling | 1.32 | 0.003 | 0.018 |

In a model, even a perfect order of pages leaves 0.10 s. The half pass is weak without accessed bits (0.12 s against 0.03), which real VMs lack. The frames
save too little to justify our own cryptography. So hybrid is the default, and every move still ends in post-copy.

## Lost work
The guests' records put 94% of it on the source. Version 0.2 write-protected all memory at the start, and again every 50 ms, so a busy page faulted dozens of times.
Protecting also unmaps huge pages, so every page that was merely read faulted too. Three guests of 1 GiB, busier than the main job's, one run of each on a busy machine:

| | lost work, s | wire over data |
| --- | --- | --- |
| version 0.2's way (`7f47cb8`) | 0.076 | 1.068 |
| protect in 16 steps just ahead of the copying, and again only for a new pass (`b866a07`, `FERRY_X_NO_MAP`) | 0.048 | 1.080 |
| all of the memory at each of those steps, mapped again for reading (`b866a07`, `FERRY_X_ALL`) | 0.040 | 1.076 |
| the steps, each mapped again for reading (chosen) | 0.023 to 0.026 | 1.078 |

Safety doesn't depend on the steps: a page that is not protected counts as dirty. They also overlap the protecting with the sending, and they replaced the timer
that spaced the syncs. Between passes the link still idles for one scan.

The last step protects everything again, because the busy pages come next. Leaving that out (`33fa711`) saved no lost work (0.107 s against 0.103, side by side on
a big-guest of an eighth of the size), and sent 1.20 times the data instead of 1.15.

**Only argued: never protect the busiest pages until the last pass.** Each busy page now faults once in the first pass, and is copied in vain. That is most of what
big-guest still loses. But its 840,000 busy pages are scattered, so this needs a system call for each, and accessed bits for single pages, which a real VM doesn't give.

Three later runs of big-guest agree. Of its 0.80 to 1.02 s of lost work, 97% was on the source. The first pass left 700,000 to 830,000 pages dirty, and the later ones 450,000 to 550,000 in all,
each of which is at least one fault. So by that count even a first pass with no faults would leave over a third of the lost work, and 0.2 s of stall: about the whole target of 0.5 s.

## A guest that outruns the link
Version 0.2 split one-guest-10g's guest for 0.2 s, and this version splits it for 0.7 s. We took that for a regression. But that guest writes as fast as it can, and 0.2's repeated
protection made it fault so often that pre-copy gained on it. That was a throttle by accident. Now the guest runs at nearly its full speed, so pre-copy falls behind and ends early.
These are medians of six runs, in turns on a quiet machine. The last two rows were switches that we did not keep.

| | split, s | stall, s | lost work, s | stall and lost work, s | wire over data |
| --- | --- | --- | --- | --- | --- |
| version 0.2 | 0.21 | 0.19 | 0.72 | 0.91 | 1.61 |
| **now** | 0.68 | 0.62 | 0.14 | **0.76** | 1.30 |
| never end the first pass early | 0.57 | 0.52 | 0.30 | 0.84 | 1.61 |
| protect the written pages again at every step | 0.42 | 0.38 | 0.51 | 0.89 | 1.89 |

We changed nothing, since the guest loses least this way. The price is that an outage is three times as likely to catch such a guest split.

## Taking turns
| who waits | verdict |
| --- | --- |
| nobody, with the cheaper tracking and the repeated passes below | crowded-uplink lost 0.74 s, with 49 guests split at once |
| all but one move on each host | argued. It wastes the link when that move is capped, cut off, or limited by its destination |
| those that the planner holds back | argued. A link can narrow under moves that have begun, and they must get by with no controller |
| as many as are not needed to match the rate of an opening, in which all send (chosen) | 0.044 s and 0.059 s, with 2 split at once |

An opening takes a fifth of the time. A shorter one would waste less, but the lab rightly calls less than a tenth of an equal share a crawl. A move that waits
causes no syncs, so its guest pays at most one fault for each page that has been copied.

**Wrong guess:** that a waiting move keeps its speed. After storm-thin-wide's outage the ration and then the pacer have to grow again, which they do only while
they are used, and some moves crawled for 10 s. Exempting rationed moves was not enough: 3 of 7 runs still failed. Now no move waits within 10 s of a ration.

**The handover waits for a good path by copying on.** A pass that met a pause, an overload or a wait says nothing about the guest, so up to two such passes are
followed by another. Idle waiting was only argued: the guest dirties more meanwhile, and promise 4 wants pages to flow.

## The result
One run of each at `a18cdb4`, before the pacer was replaced, on 32 quiet cores:

| | lost time, s: 0.2 | now | job, s: 0.2 | now | CPU, s/GiB: 0.2 | now |
| --- | --- | --- | --- | --- | --- | --- |
| main-job, hybrid | 0.050 | 0.019 | 69.2 | 68.8 | 3.95 | 4.00 |
| main-job, pure post-copy | | 0.74 | | 68.5 | | 7.5 |
| main-job, hybrid, with every outage aimed at a split guest | | 0.69 | | 69.1 | | 3.9 |
| big-guest, hybrid | 1.92 | 0.89 | 15.4 | 14.8 | 4.5 | 4.6 |
| crowded-uplink | | 0.059 | | 80.5 | | 28 |

So hybrid makes it unlikely that an outage catches a split guest, and no cheaper when one does. Big-guest misses its target of 0.5 s, for the reason above.
The main job misses its 3 s of CPU for each GiB. A profile of a hybrid move has nearly all of it, apart from reserving, in the bulk lanes' threads: copies, the cipher
and TCP. Nothing here made a byte cheaper to send.

With the new pacer and the new rules for rolls, again one run of each, crowded-uplink lost 0.028 s in 70 s, for 10 s of CPU a GiB. Big-guest lost 0.82 s, and its
`time_over_bound` rose from 1.35 to 1.45, against 1.40 in version 0.2. The main job, on a host that was less quiet:

| seed | hybrid: lost time, s | job, s | pure post-copy: stall, s | job, s | version 0.2, pure: stall, s | job, s |
| --- | --- | --- | --- | --- | --- | --- |
| 102 | 0.040 | 92 | 0.914 | 88 | 0.899 | 73 |
| 103 | 0.022, and **it failed** | 86 | 0.673 | 88 | 0.673 | 75 |
| 103 at `125c60a` | 0.029 | 81 | | | | |
| 101 at `125c60a` | 0.021 | 88 | | | | |

The failed run broke promise 4: a move did not resume for 21 s. An order to wait, which a roll gives while it is held, also stopped a pre-copy that had begun.
Now it holds only the handover, and a pass follows every 2 s meanwhile. The same seed then resumed within 1.1 s. The job is now longer in both modes, and [a later measurement](measurements-of-0.3.md#the-main-job-at-78bd9ac) found the roll held for 26 s of it.
