# An operator with bad luck, against 0.3
*2027-01-05*

Somebody who wrote none of Ferry listed what its documents promise, and then played a patching weekend on running fleets of 3 to 12 hosts.
The cases were chosen from the documents and from a reading of the roll's rule, so this was not a blind test.
Each compared what the CLI and the API said with the hosts' own records of flashes, handovers and running guests.

## What was promised
- Once a patched host is unwell, no patch starts and no guest goes to that patch, in any cell. A hold ends, or becomes a halt.
- A host stays closed until its patch command has been seen to succeed, and two runs for one host never overlap.
- By default at most 5% of the hosts are down, and a roll halts when its window closes.
- A job that lost a guest does not exit 0. Its counts and its time left are true, and `ferry status` shows the worst concern.
- A split guest outlives its old process and its agent. A deleted guest stays deleted, and a conflict frees nothing.
- [The five promises](../README.md#the-promises). The guests' records were audited for the first and the fifth after each case that held.

## What did not hold, and is fixed
| event | what Ferry did | cause |
| --- | --- | --- |
| The store is restored or emptied while a guest hangs on the patch; or the pilot host was flashed by hand | patched three or four more hosts within 8 s, and sent them guests | it excused a sick guest on any host that it had no record of patching |
| A pilot host panics, and then the controller is restarted | lifted the hold, and completed | only a live report gave a host's level |
| Two rolls of one patch in two cells, and one halts for a lost guest | the other ran on | cells exchanged news only within a job |
| The operator deletes a lost guest as the runbook says, skips its host and resumes | `completed`, with 0 lost | the deletion took the loss back |
| The operator rescues the failed host and cancels, as the runbook says, and later evacuates another | sent 7 of 7 guests to the patch, though old firmware had room | cancelling lifted the hold a moment before the job recorded it |
| Firmware whose card flaps | never ended, and never halted | each moment of health restarted the five minutes |
| Firmware that falls back to its old bank | `completed`, 5 of 5 hosts, one of them unpatched | the level was checked once |

Five of the seven are one mistake: **evidence was kept with something that ends sooner than the patch does**, such as a job, a leader or a guest.

## What did not hold, and is not fixed
- **A roll does not soak its last hosts.** A one-host pilot with a soak of 30 s, and firmware that kills guests, was `completed` after 1 s. The guide now says so.
- **A roll opens a host that was evacuated for repair**, and gave it four guests though nobody had uncordoned it. Since fixed: only `uncordon` ends an evacuation.
- **Firmware that freezes a guest once on every host** holds the roll each time and never halts it, because hangs are counted for each host.
  Counting them for the patch would halt a large roll on two unrelated hangs, so it needs a rate. Since fixed: a host fails when guests have hung on it, on two others, and on most patched hosts.
- **When a controller loses power during a patch command**, that host waits for `--patch-time-limit-s`, an hour. That is safe, but nothing says what the roll waits for.
- A wrong `ferry vm settle` destroys nothing, but can be corrected only under the next leader.
- By reading only: a card that flaps less often than once a minute, and more often than the soak, still keeps its roll from ending.

## What held
- Seven ways to open a host while its patch command still ran, with a second reboot to come: cancelling, skipping, a bulk uncordon, `host patched`, a rescue, a second roll, and a retry after the deadline.
- Firmware that drops large packets, in both modes; that reaches the controllers and no host; that kills guests late, on one kind of hardware in the second cell; and a health command that hangs.
- A pre-copy that waited out a hold through a new leader and its agent's restart, and pre-copies that took turns on a link that narrowed and was cut.
- A roll on two networks through a switch's reboot, and an evacuation through a host's and a leader's death, each in both modes.
- The default width in three cells, a window that closed and was extended, and the time left after an outage.
- A split guest whose source lost its agent, its process and its leader; deletions across a cut and a restore; and a conflict, which freed nothing.

The guests were small models under a light load. No case used a real VM, or a cloned disk.

## The documents, to a newcomer
The README's link gives the home of each promise, and one search for "Promise N:" found all five in under a minute.
Three sentences were false, and are corrected: that the hosts being emptied reopen at any halt (they don't when a window closes), that only an operator opens an
evacuated host, and that a held roll halts in five minutes (it doesn't if another roll patched the host).

## The check, repeated
After the last fixes, 43 of the 46 cases held, and none that had held broke. Three remain: the last hosts are not soaked, nothing says that a roll waits
for a dead controller's patch lock, and firmware that freezes a guest once on every host reached four hosts before the roll halted.
All three are since fixed, and so is the card that flaps slowly ([how](one-health-rule.md#choices)).

## A second operator
*2027-01-05*

Somebody else who wrote none of Ferry added 16 mishaps, each in both modes and under a heavier load: 38 more cases, chosen after reading the health rule. The first 46 all held, unchanged.

| event | what Ferry did | now |
| --- | --- | --- |
| A sparse guest's old process and its agent both die while it is split | lost the guest: a later commit had undone the fix, and its test with it | fixed |
| An evacuation sends guests to a host on which they die | lost four in a row, though another host had room | fixed: that host is a last resort |
| A roll is cancelled for a lost guest, and the vendor's fix is rolled | emptied the new canary onto the bad firmware | fixed: so is that firmware |
| Firmware hides half of the memory | patched every host, and said that nothing needed attention | fixed: the canary fails |
| A guest hangs twice on the canary, with a new leader between | forgot the first hang | fixed |
| Firmware freezes each whole host once, for 6 s | patched every host, and `completed` | [fixed later](bugs/jobs-frozen-hosts.md) |
| A card falls to a fiftieth of its speed after one fast move | in some runs never held the roll, and 8 MiB took 77 s | [fixed later](bugs/jobs-slow-card.md) |

These held at once: a rollback; firmware that kills guests as they arrive; a roll cancelled in its soak and submitted again; a pilot that kills a guest before the main roll
starts; a host declared dead in mid-flash; a rack and its controller losing power; and a hang after the window has closed. A card that corrupts packets halted the roll,
but only where the link's speed was declared: moves of 8 MiB are too short to measure an earlier one. No case used a real VM.

The tutorial ran as written, except that its ten seconds were too few for the mended move to end.

**Repeated after the last fixes**, on a very busy machine: 81 of the 84 cases held. Two are the host that freezes. The third had held half an hour before: firmware that freezes a guest once
on every host halted the roll only at the third hang, by when all six hosts were patched or being patched. Two hangs among four patched hosts were not "most", so half is now enough.
At `6a2bb694`, which has that change, the same cases were run once more on a quiet machine, and 82 held: all but the host that freezes.
