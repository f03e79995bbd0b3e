# Many changes at once

## The problem
The API confirmed about 50 creations a second for a whole fleet, with its controllers idle, so enrolling 40,000 VMs took a quarter of an hour.
Each creation reserved and released its name by two blocking commits on one thread, and every keyed enrolment wrote its receipt by a commit of its own.
Nothing bounded those queues. With 768 clients that waited 10 s each, 2,286 requests timed out, all of them were carried out, and none was refused.

## What each change gained
`bench.control_plane.changes --window-s 3`, on 32 quiet cores, with 3 ms for a round trip. Each row has the rows above it. The builds ran in turn, three times.

| | creations a second, 256 clients | enrolments | a lone creation, ms | a lone label, ms |
| --- | --- | --- | --- | --- |
| before | 62; 63; 62 | 72; 62; 64 | 125; 127; 123 | 72; 76; 73 |
| reservations and receipts in batches; admission | 399; 373; 390 | 892; 919; 903 | 132; 135; 131 | |
| a stored absence and a fence's trial wait for no write | 600; 653; 631 | 930; 903; 879 | 131; 129; 128 | |
| one reading of a clock serves 0.1 s; the release goes beside the audit entry; a survey draws only the named hosts | 762; 713; 753 | 959; 913; 976 | 109; 115; 109 | 75; 85; 82 |

The three parts of the last row were not measured apart, nor was the index of jobs' ends, which came with the first. The survey's part is within the noise.
A lone creation was 7 ms slower after the first step, and a lone label is up to 9 ms slower now. No cause was found, and each figure rests on only 20 to 40 requests.
Side by side on a loaded machine, with about 90 labels a run, the old controller took 105 and 105 ms, and the new one 112 and 105. So the difference is not established.

With 768 clients the rate was 974, 951 and 892, and 3 to 5% of the requests were refused. With 2,304 it was 926, 863 and 880, and about half were. The slowest refusal took 779 ms, and no request went unanswered.
On a machine with three times as many runnable threads as cores, and a delay line that dropped packets, 2,304 clients left 935 requests unanswered for 10 s.
The lost packets are the likely cause. On such a machine, with 240 hosts, the slowest refusal took 1.2 s if the line dropped nothing, 1.6 s if it dropped 200 packets, and 6.3 s if it dropped 21,000.
That is about what TCP needs for five retries, and a sixth would pass 10 s. None of those three runs left a request unanswered. The benchmark had also counted a broken connection as silence, and now tells them apart.

## Admission
- **A line with a deadline, and not a refusal at once.** A burst that fits in 0.6 s is served without a round of retries.
- **A count of places, and not only the age of the oldest change.** One job may retry for 8 s during an election, which would have closed the door to all. Age only lowers the places from 128 to 64, once over a quarter of the changes are slow. Neither number was tuned.
- **Refusal comes only before the handler.** That is what makes `busy` certain, with no thought about any handler's steps.
- **A client's leaving counts only while it waits in line.** A client may close just its sending half, so it is still sent the refusal. A change that has begun is short, since the places are few, and the fence keeps it from undoing a later one.

## What a review found
The first batches of receipts could [store a receipt before its change](bugs/api-receipt-before-its-change.md). The table was measured before that was fixed.

## The absence that need not wait
[An experiment](experiments/changes-with-fewer-waits.patch) let every "no such guest" skip the cell's write. That is wrong if the write erases that guest, or is the first to account for a host, since the next leader could contradict it.
So a leader keeps the names that the store has, and what the store would say of unheard hosts. It answers at once only if both agree with its memory.

## What then stood in the way of 2,000 a second and 40 ms
The rate is the clients divided by a change's latency, so 256 clients need 128 ms, and take about 300. A creation still made three writes in a row, each with a second member's confirmation: its reservation, its record and its audit entry.
By the code, and not by a profile, these were next:
1. Controllers race to append to one list of events, and each try is a read and a write. The answer waits for that. To answer sooner, the cell's write must carry the outcome, and reads of events must wait for what cells still owe. The same experiment skipped this wait too, and a lone creation took 78 ms in place of 139, on eight shared cores.
2. A lasting key for each name, in the cell's own transaction, would replace the reservation, both searches and the release. It needs a rebuild after restores and upgrades.
3. Requests by name still ask every cell.

## Fewer writes before the answer
Four changes were written, and three are kept. The fourth, claims to names, [is left out](#claims-to-names-which-are-left-out).

They were measured as above, on 32 quiet cores, with the builds in turn. Each row has the rows above it, but the last lacks the two fixes of the review below.

| | creations a second, 256 clients | enrolments | a lone creation, ms | a lone label, ms |
| --- | --- | --- | --- | --- |
| before | 729; 667; 759 | 918; 931; 1,017 | 114; 116; 111 | 84; 85; 76 |
| the audit entry goes with the change | 1,103; 1,113; 1,117 | 1,375; 1,407; 1,664 | 96; 96; 93 | 44; 45; 37 |
| one cell is asked about a host, and finding a subject waits for no write | 1,070; 1,117; 1,066 | 2,336; 2,296; 2,362 | 95; 94; 94 | 44; 44; 43 |
| **questions share a write to the socket** (as merged) | 1,188; 1,166; 1,224 | 2,418; 2,525; 2,524 | 91; 96; 93 | 44; 44; 38 |
| claims to names (left out) | 2,495; 2,529; 2,654 | 2,550; 2,545; 2,699 | 42; 42; 41 | 41; 41; 39 |

With 768 clients the merged controller confirmed 1,581, 1,618 and 1,693 creations a second, and refused none. It was not run with 2,304.
On a machine with five times as many runnable threads as cores, only the gains of the first step and of claims stood out from the noise.

### The audit entry
The API gives the leader the entry as it will be if the command succeeds. The leader puts a write's entries under one key outside its records, in the transaction that decides that write.
Every controller reads those keys with the list of events, and erases them in the transaction that lists them. A read of events does that first.
- **Not a note that the leader lists later.** A reader would have to ask every cell what it owes, and would fail during any election. Entries of two cells could also change places.
- **Not one elected appender.** It would add a failover to every read of events. Controllers still race, but no single change waits for that.
- A refusal's entry waits up to 0.15 s at its controller, and another controller could list a later change first. So while one waits, that controller answers in the old way.
- Jobs answer in the old way too. Their outcome is not one cell's to know.
- An entry may now say `accepted` though its client got 503. That was so before if an answer was lost on its way to the client, and the change is stored in both cases.
- etcd keeps erased keys in its index for up to a minute, and each read of the prefix walks them: about 30,000 under full load. We don't know what that costs.

A review found two faults in its first form, by reading. No run had shown either.
- A controller could list one of its own events before an entry that a leader had stored earlier: if the event came during a fetch, or if the entries needed two transactions. It now takes only the events that it had before the fetch, and lists them last.
- An answer used to send its controller's other events along with the entry. Without that, a read just after a change could lack that change's own event for 0.15 s, even with one controller. So an answer still starts the sending, and only does not wait for it.

It was then tried on real processes:
- 27 requests to the routes that change hosts, guests and moves were each sent twice, with three roles. The audit trail was the same as before, field for field and in order, apart from ids and times.
- Twelve clients created, labelled and enrolled in four cells, while controllers were killed or frozen and the store's members were frozen. In three of those runs one controller was of 0.4.
  Every confirmed request had one entry, which said `accepted`. Those that were answered within 1.4 s were in the order of their answers, and a read just after the answer never lacked its entry.
- In the first such run, a guest whose client had got 503 had no entry 24 s after the fleet was whole. The 20 s before an `unknown` entry begin again in each term, and cells were still going back to their controllers.
  That is the likely cause, but the run was not kept. Later runs waited for the trail, which was always whole in the end. Twice that took over 24 s, each time with a change of term.

### Claims to names, which are left out
[The patch](experiments/name-claims.patch) replaces the reservation with a claim in a leader's memory, which every rival's question ends. A creation then makes one write in place of three, and asks 13 questions in place of 36.
**It can give a name twice.** A controller that has yet to hear of a new cell does not ask it, and so neither ends a claim there nor finds the guest. A reservation is one key for the whole fleet, so it covers two requests that overlap, whatever cells each knows of.
Its argument for a fleet that is being upgraded also rests on a bound of 0.1 s for clocks, and its test models the API's steps in place of running them. We found no small change that closes the first gap, and 40,000 VMs take under a minute without it.

The older gap remains, and is argued, not seen: if one creation has ended and released its name, a controller that still knows nothing of that cell would not find the guest. The cell must be listed, elected and reached by a host within one heartbeat of that controller.

What the patch's design weighed:
- **Not a lasting key for each name,** though only that would spare the contests. Hosts are the truth about guests, so a name can appear in a cell by a report, a restore or a host's change of cell, and the keys would be a second truth to rebuild.
  A failed condition in a cell's transaction would also have to undo a creation that the leader has already decided, along with the rest of that write.
- **Not claiming and contesting in one round.** A contest that comes before the claim would have to leave a mark, and an election loses marks.
- **No priorities and no release.** We first let the cell with the lower name win, which needs a release on every path that fails, and a time after which a claim yields. Ending any rival's claim needs neither.
- **The 0.1 s without claims after a search or an election.** We first had the contested cell add that margin. But its next leader may be of 0.4, and would not.

### Fewer waits and packets
A change finds its subject without waiting for the cell's write, since no client sees that answer. A deletion still waits. A host is looked for in its own cell first.
An enrolment of one host lists only that host, and receipts are spread over the cells. Questions and answers for one controller share a write to the socket.

### What still grows with the fleet
- A creation and a request by a guest's name ask every cell, and so does an enrolment's search for its receipt.
- Every controller still polls every cell for jobs and status, and keeps every event. With three controllers and 12 cells that is about 150 questions a second, so it was left.
  The news of a held roll travels that way, and one watcher for the fleet would put a failover in its path.

### What is missed
- **2,000 creations a second, and 40 ms for one.** Enrolments meet their goal, and a lone label is within 4 ms of it. A creation still writes its reservation, its record and its release in a row, and asks every cell three times.
- **The rows for 24,000 hosts** were not measured again with these changes at first. [The last figures](../docs/scale.md#the-control-plane) miss all three: reads took 1 to 2 s at p99, a failover 8 to 11 s, and sound hosts were called unreachable.
  Nothing here should change them. A list still waits for a write in each of 48 cells, and three controllers of 8 cores were 62 to 79% busy. [A later round](control-plane-scale.md#the-sixth-round-six-controllers) measured them with three controllers and with six, and both miss.
- **The simulator still has one cell.** What crosses cells runs only on real processes, as in `names_race_under_a_failing_store`.
- **`ferry plan`** [takes 49 to 60 s](forecast.md#shares-of-a-budget) for 6,000 hosts that share a budget, against 30.
