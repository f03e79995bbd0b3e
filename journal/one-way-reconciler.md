# The leader as a one-way reconciler

*2027-01-04* Computing the status at each read was only argued.

**The problem.** A third of the bugs in [the list](bugs-found.md), and over half of the serious ones, were in `src/core/fleet`. It was one
inventory that any function could change, with seven files that included each other. A verdict was stored when it was reached, so
each way of taking one back (reopen the move, uncount the move, uncount the loss) was code of its own, and each had had a bug.

## The options
| | | |
| --- | --- | --- |
| a status computed at each read, from reports alone | nothing can go stale | `lost` would come and go as hosts were added or returned, and reads would cost as much as the cell |
| **a stored status, judged again when an input touches it** | work follows the input | a missed touch leaves it stale |

We took the second, and guard its weakness directly: the simulator judges everything again after every input, and compares. That
check found a stale status in the first 5,000 seeds. The status before is one of the table's inputs (`was lost`), since a loss
must stand until there is evidence against it, and since the store remembers it anyway.

A retraction now has no code. A lost move stays attached to its guest, and is judged like any other once the guest is alive. The
job's counts follow from the difference between two statuses, whichever way it goes.

**The folder did not get smaller,** as we had hoped. Without tests and the planner it had 4,443 lines before and 5,233 after
(3,569 and 4,280 without comments, blanks and includes). The retraction code that went was about 60 lines. What came was the three
parts' declarations, the table, the invariants, the running totals, and better handling of lying hosts.

Nor is it smaller for the same behaviour. These are its lines, without tests and the planner, in version 0.1 and after the later features:

| part | `d9a3d6e` | `1d9041e` | what was added |
| --- | --- | --- | --- |
| taking in reports | 750 | 980 | ids, and which host is believed |
| verdicts, events and counts | 530 | 1,290 | the facts for the table, running totals, and verdicts without a record |
| declarations of the state | 620 | 900 | three parts in place of one |
| jobs, commands and orders | 1,250 | 1,570 | hooks, health checks and real VMs |
| the cell and its views | 760 | 940 | |
| the decision table and the invariants | | 260 | |
| **the parts that 0.1 had** | **3,900** | **5,900** | |
| canaries and halts, budgets and policies, routes, compatibility, concerns | | 1,750 | all new |

New features explain the last row and some of the others. But the verdicts more than doubled, and most of that is the design: it spells out
each fact that the old code tested in passing. What it bought is a folder with no circle of includes, and a cell that copes with twice the hosts.
The largest part that could still go is the handling of disputes, if [grants were signed](lying-hosts.md).

## Old against new
Both builds (`c98eb10` and `27d3cda`) ran seeds 1 to 200,000. The old passed all. The new failed two: one was [a bug of the
rebuild](bugs-found.md), and the other an orphaned image that neither build could end. Of 65 counts of rare paths, 61 agreed within 5%, and
the rest within 15%.

Then we compared whole traces for seeds 1 to 1,000, with each poll's orders sorted by host, and events left out. One random
generator drives a run, so traces can be compared only as far as their first difference.

| the first difference | seeds | why |
| --- | --- | --- |
| none | 294 | |
| the new build sends an order one poll sooner | 305 | a change to a migration has both of its hosts' orders looked at; the old build waited for that host's next report |
| a patch is asked for later | 294 | it now waits until the host is `safe_to_reboot` by the table, which needs its turn to be in the store |
| a record is written at another moment | 96 | a write follows a difference in status or intent, not a call to `save`; a reboot ends a patch at the next plan, not in the report |
| one order's content or timing | 11 | not traced one by one |

Events differ in two ways. A host's event comes with the change, not up to 100 ms later. And a guest that is gone as soon as
its deletion is asked for is announced as deleted only.

## What followed
**`ferry plan` drives the same leader.** The weekend went from 5 h 40 min to 5 h 37 min, with the same 1.04 moves and 6.9 s of stall
a guest. It takes 38 s of processor where its own loop took 14, since each plan now lays the cell out afresh.

**One cell of 6,000 hosts.** We guessed that judging would be the cost. In a profile it was 7% of the cell's thread. Freeing reports that
another thread had parsed was 16%, and choosing a page of a job's 40,000 waiting guests was 20%. The planner's searches got bounds that
change no choice: a dry run of 44,000 moves fell from 1.56 s to 0.37 s, with the same plan. [scale.md](../docs/scale.md) has the results.
