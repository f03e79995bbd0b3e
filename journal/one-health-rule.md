# One health rule for every patched host

*2027-01-05*

## The problem
An operator's check of version 0.2 got bad firmware past a roll in eight ways, and harmed guests in eight more with no bad firmware at all. Guests hung on every
host but the canary, and the roll completed. Hosts froze 25 s after their patch, and all 24 were flashed. A controller's upgrade let guests onto a host between two reboots.
The runbook's own rescue sent the survivors to the same firmware.

[The earlier design](rolls-that-stop.md) had a strict rule for the canary, a lesser one for other hosts, strikes and bars, five limits, and halts that
went from cell to cell as messages with ids. Each finding could have been given one more case. But they had three causes:

| the rule that was wrong | the rule now | what went with the old one |
| --- | --- | --- |
| only the canary is watched | every patched host is examined in the same way, and the canary is only the first | the canary's state machine, strikes, bars, four limits |
| a host that reboots is open | a host that said "safe" stays closed, by its own disk, until a leader opens it | tying an evacuation to one boot |
| a patch that nobody saw end has succeeded | it runs again | the step that awaited an earlier run |

## Choices
None of the losers below was built; each was argued, and the winner was tested.

**Hold, or halt, at the first sign?** A silent patched host looks the same whether its firmware has panicked or its switch is rebooting, and our user's switches reboot all
weekend. A halt at once would wake somebody each time. So the roll is held, which is as safe as a halt and ends by itself. We thought of not holding when unpatched
hosts of the same rack are silent too. That would save the main job most of its hold, but it is a guess about causes, and a wrong one flashes more hosts.

**What happens to a pre-copy in a hold?** Aborting is simplest, but one flapping switch would throw away 2,000 pre-copies of up to 512 GiB. So the order that
lets a source hand over is now level-triggered: it can be told to wait again, and keeps what it has copied. Only a halt aborts.

**Messages between cells, or news?** Halts were commands, which needed ids so that a late repeat could not undo a resumption, and a special watch for cells that
had finished. Now each cell is shown the others' parts twice a second, and works out the rest. Four commands became one. A cell with no fresh news waits, and no part ends before all are through.

**A host that has been unwell for too long: failed, or only counted?** Counting needs no stored state, and would clear by itself. But retry, skip and the job's outcome would
each have needed a second kind of bad host. It fails, and `uncordon` takes it back.

**Does every host boot closed?** A host takes a guest only on an order from a leader that thinks it open, so a boot that any leader lifts at once would protect nothing. What
matters is the one fact that a leader may lack: that this host was called safe, and nobody has opened it since. The host keeps that on its disk. The write is best effort, or
a host whose disk has died could never be called safe for its repair.

**How is a restored store known?** Our first guess was by the term that hosts have seen. But a backup from the current term gives the next leader a higher one,
so nothing looks wrong. `ferry-store recover` gives etcd a new cluster id, and a job records the id under which it was last let run. A store whose members all come back
with old disks keeps its id, and is not noticed.

**Restarts of guests.** A kernel that panics on bad firmware may reboot and look well. But with 40,000 guests that each restart once a week, about 40 would
do so within a ten-minute soak. One restart fails a canary; elsewhere it only starts that host's soak again, and a second fails it.

**Hangs that pass.** Firmware that froze one guest once on each host reached four hosts, because hangs and restarts each had a rule of their own and a host that had
frozen a guest still widened the roll. Both are now *mishaps*, and a host that had one widens nothing, so the same firmware stops at two hosts, if each hang comes within its host's soak.
A later one may find the roll wider: one run with a soak of 2 s halted only at the third hang, so half of the patched hosts is now enough. Halting at the first would
stop a roll for any guest that hangs by itself. Two in a row, with no host proven between, was argued too: we reckoned that one unrelated hang in seven would then halt a large roll.

**The last hosts.** A roll used to end when its last host was back, so a pilot of one host was `completed` in 2 s. It now waits for their soak, which costs one soak for
each roll. Sending guests back to a pilot host would prove more, but moves guests only to endanger them, so the job says what it has not proved.

**Slow.** A rate says something of a host only if the move had the links to itself, so moves under `fill` or near a cap are left out. We compare the best rate after the
patch with the best before it, or with the declared speed. One fast moment clears a host, until it has been [slow with two other hosts](bugs/jobs-slow-card.md).

## What went wrong on the way
- The first version ordered a host that had passed its health command to open, and cordoned it again in the moment before its record said `DONE`. The forecast's arithmetic test found it.
- A host that remembered a patch which its store had forgotten was patched again at once, outside the canary's limit. The simulator found it in 51 seeds. It now waits for its turn.
- When the only canary failed, nothing was left to try, and the canary was shown as passed.
- The first version tied its evidence to one job. Two people who played the operator then got harm past it in fourteen ways, most of them by making the evidence leave the job:
  a pilot rack from an earlier roll, a second roll, a cancellation, a rescue, a deleted guest, a restored store. Doubt now follows the patch's level. [Their account](independent-check-0.3.md) has what is left.
- A held source first stopped its whole pre-copy, so one that a fault had interrupted did not resume for 21 s, which broke promise 4. Only the handover waits now.
- We expected the rule to delete more than it added. It did not: the guard and its policy were 579 lines, and the guard is now about 600. It watches every host for
  about twice as many signs. The saving was between cells, and in the limits that an operator must understand.
