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

## What stands in the way of 2,000 a second and 40 ms
The rate is the clients divided by a change's latency, so 256 clients need 128 ms, and take about 300. A creation still makes three writes in a row, each with a second member's confirmation: its reservation, its record and its audit entry.
By the code, and not by a profile, these are next:
1. Controllers race to append to one list of events, and each try is a read and a write. The answer waits for that. To answer sooner, the cell's write must carry the outcome, and reads of events must wait for what cells still owe. The same experiment skipped this wait too, and a lone creation took 78 ms in place of 139, on eight shared cores.
2. A lasting key for each name, in the cell's own transaction, would replace the reservation, both searches and the release. It needs a rebuild after restores and upgrades.
3. Requests by name still ask every cell.
