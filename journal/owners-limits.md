# An owner's limit on what a move may cost
*2027-01-10*

**The problem.** Some guests should rather stay than be split: a guest fitted to a JVM lost 8.5 s in a move, and any split guest stands for as long as an outage lasts.

**Two keys, since they promise different things.** `never_split` is exact: the source commits only after the destination has said that it has every page.
`max_lost_ms` is an estimate, because no rule can bound the loss of a guest that is split when its path fails. With both, the limit becomes the length of the stop.

| where the limit is judged | verdict |
| --- | --- |
| by the leader, from the guest's rate of writing | argued: most guests have never moved, and a rate does not show how many pages are busy. It only warns in a dry run |
| by the source, from its samples, before the stop | argued: it saves a stop of milliseconds, but a second test would be needed in the stop anyway |
| by the source, in the stop | chosen: one place, and the exact count |

**After a miss** the source makes another pass only if the rest was under twice the limit or was late, and it gives up at the third stop. The leader then counts the guest as unmovable for ten minutes, so `if_unmovable` applies.
A longer time would keep a guest that has calmed down, and a shorter one would copy it again and again. A new leader forgets the miss, and tries at once.

**A miss must be the guest's, and not its path's,** since by default it fails the job. The first version failed that in four ways, all found by reading:

| what happened | now |
| --- | --- |
| the three stops could come within half a second, so one hiccup spoiled all | they are 3 and 6 s apart |
| a stop that a cut spoiled counted as one of the three | an outage starts the count again |
| the stops' times were added up, so after one cut a limit of 500 ms could never be kept | the limit holds for each stop. The guest gains nothing by staying once it has lost that time |
| a brownout was awaited for 20 times the rest, which is 6 s for a rest of 0.3 s | it is awaited up to the passes' bound |

Three evacuations of six guests, with cuts, crashes and pauses aimed at the stop, then moved all 18 whole. One had destinations of 0.4.

**An urgent job keeps the limit,** as it keeps `never_move`. Its operator can change the policy, and that takes effect at once.

**Not done.** A guest that has never moved has no known rate of writing, so a dry run can't judge it. That needs agents to sample guests at rest. `ferry plan` does not judge limits either.
