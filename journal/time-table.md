# A job's table of where its time went

*2027-01-10*

**The problem.** Only the lab could say [where the time goes](where-the-time-goes.md), from every agent's log. An operator could not pick out a slow host unless it had under a fifth of its speed.
With one destination at 90 of 400 Mbit/s, its move took 17 s of a job's 22, and the dashboard was green. No view had a move's rate, and `preparing` covered both waiting and copying.

**Its cost is not yet measured,** and the sizes below are estimates. In [one job across two cells](../tests/integration/test_time_table.py), its phases agree with the lab's to within 2 s, and it names the host that has a quarter of its speed.
On a job's page the table first stood above the moves in flight. The dashboard's test then took its row "paused by a fault" for a paused move, as an operator might, so it now comes last.

## Where the figures live
| option | why not |
| --- | --- |
| Work them out from the lists of moves and events | A cell keeps 5,000 moves, and a weekend has more. Every answer would read them all. |
| In the job's view | Lists of jobs are polled every second, and cells send each other their views. |
| A row for each host in the job's record | That record is written at each move's end, and would have 50 KB in a cell of 500. |
| Only in hosts' records | The next job would overwrite them, as it does a host's report. |
| A new kind of record | The store's readers, its checks of damage and a leader of 0.4 would all have to learn it. |
| **A host's figures in its own record, the moves' in the job's, and a summary in the job's once it ends** | chosen |

The summary has at most 100 values for each rank, five last hosts, five moves and ten suspects, so about 10 KB whatever the cell's size. It is also what a cell answers, and such parts join without loss beyond 1% of a rank.
While the job runs its record has about 1.5 KB more. Each move's end also rewrites the records of its two hosts.

Orders wait for each write, so these figures join writes that are made anyway. Two kinds of write are new: one as a job is sealed, and at most one in 10 s for figures that nothing else has saved.
A host that waits for a whole weekend is saved when a tenth of its time is unsaved, so it costs about a hundred writes. A new leader calls the gap "not counted", and does not guess.

## Who holds the clock
A leader hears of a move every 0.2 s, and the median move of 6,000 hosts took 0.9 s. So the source times its own copying, which also outlasts an election.
The leader samples what each host is doing every 0.1 s. Exact times from each change of state would have needed a hook wherever a status changes, for no more accuracy than the reports have.

The lab counts the waits up to the moment at which 90% are empty. The product counts all of them, since that moment depends on other cells and is known only later.
It splits the lab's "no move ordered" into four, because an operator would act differently on each. It has no limit, and no figure of cores.

## Which host is slow
| rule | what is wrong with it |
| --- | --- |
| The mean rate of a host's moves | A sound destination with four moves at once seems to have a quarter of its speed. |
| Its bytes over the time in which it had any move | A sound source seems slow if one destination is. |
| That, without its slowest peer | Two slow peers defeat it. |
| Its link's stated speed | Moves may be bound by CPU everywhere, and many hosts state none. |
| **The most that any move showed it to carry, against the job's upper quartile** | It misses a host that is slow only in spells, or only since its patch in the other direction. Those show among the last hosts and the longest moves. |

These were compared on paper, on the case above and its variants. A host with a single peer is dropped if that peer was no quicker with others.

## A guest's rate of writing
A source sees a write only when it spoils a copy. In the first pass a uniform writer spoils half of what it writes, so each second counts by the share of the image that had a copy.
That overstates a guest whose busy pages are copied first, and any guest is understated once it has written all of its busy pages. Counting every write would need protection from the start, which costs the guest faults.
