# A roll that stops itself

*2027-01-04*

**The problem.** In an operator's trial, five of a roll's first six guests were killed on patched hosts, and the roll kept sending more under a green
"Will it finish? Yes". A host that never came back stalled a job with "Nothing needs attention". [rolls.md](../docs/guides/rolls.md) says what was built.
The options below were argued, not built.

- **Halt or fail?** A failed patch used to end the job. It now pauses, since a new job would forget which host failed and start its canary again.
- **What does a canary carry?** An empty canary proves only that a host boots, and the planner likes empty hosts best. So the roll sends it one host's share of guests, which
  bounds the loss. At first it emptied a second host onto it (see below).
- **Where do the clocks live?** A soak's start could be stored, but leaders' clocks may differ by minutes, and a new leader did not watch the canary meanwhile. Soaks and deadlines start
  again with each leader, which errs toward waiting.
- **How do other cells hear?** If each part asked all the others, 48 cells would ask 2,256 questions twice a second. So a halted part first told the others. But then nobody
  watched a cell that had finished, which the canary's does first. Now each controller asks every cell once for all the parts that it leads, which is 288 questions a second for three. A repeat
  could then undo an operator's resumption, so each halt has an id and is heeded once.
- **Which failed moves count?** A switch's reboot aborts every move that is being prepared behind it, which says nothing of the patch. Only failures between two hosts that are in touch count, and
  a completion cancels one, so a long roll does not add up to a halt. One bad source or guest would get every destination barred, so a host is blamed only for failures with different causes.
- **Where do rules live?** In the store they would be lost with it, and a new leader would move a guest that must never move. They are a file, like [the hosts](what-lost-means.md), and labels travel with the guest.
- **Where do defaults live?** In the controller, which writes them into the request for all to see. To the core an absent limit is none, so that the forecast and the scenarios run as before.

**What the tests found.** A host that had failed was cordoned, and an empty cordoned host says that it is safe to reboot. The lab's operator, which patches on that word,
gave it the bad firmware again. Such a host no longer says so. And an abort with no reason was at first counted as a completion. In one seed of 40,000, a store that went back left a host down that was not the canary, and
the canary waited for ever for its place; such a host now counts as a canary too. And with more canaries than hosts that may be down, the second waited for ever for guests (2 seeds of 10,000).

**A patch order could outlive its reason.** Two seeds of three million patched a host before the canary had passed. A trace of the host's phases showed why. The order was made while the
host was the canary, and was held back until the store had confirmed a write. Meanwhile the host reported guests again, and left the wave. The controller would have dropped that order, as
it confirms each patch just before running it. But its confirmation did not look at the job, so a patch that was waiting for the store or for the host's lock was still run after the job had
halted. The state machine now confirms each order as it releases it, the confirmation needs a running job, and the simulator checks both.

**There could be a canary in every cell.** A test of the forecast showed that a cell's part can end before any canary has passed, as when a roll is submitted again and its first cell is
patched already. Every other cell then chose a canary of its own, all at once. They now try it in turn. And a canary passed with no guests if every host that had some was silent for the
length of the soak. It now waits for them.

**A canary still passed empty, and bad firmware reached four hosts.** The audit saw it in one run, after many clean ones. The canary killed the only guest of the second host while that move was being
prepared. The guest then shunned the canary and went elsewhere, the second host was empty, and the rule "soak empty once the feeding hosts are empty" let the canary pass. That was the fourth patch that the
feeding host had needed, so we asked what else could end that way: a canary that is cordoned, too small or flapping, a guest that is deleted, and a first cell with no guests. Each could.

So there is no feeding host any more. Single guests are given the canary as their destination ([trial.cc](../src/core/fleet/planner/trial.cc)), and the rule is direct: while unpatched hosts have a guest that
may move, a canary passes only by carrying one. Four counts and two flags went, as did the clash with `max_hosts_down`. The simulator had checked only that no other host is patched before the canary passes,
and never why it passed. It now checks that too.

Handing the place on was itself a wrong guess at first. Firmware that takes away a host's bridge or memory makes every canary unfit, and so it went through five hosts in seconds. We could have
failed every unfit canary, but then one small or cordoned host would halt a good roll. So a canary's abilities are noted before its patch, and it fails only if they changed.

## When is a patch over?
The first answer was "when the host has rebooted". Real firmware reboots twice, and three guests died at the second reboot. The options were argued.

| a patch is over | why not |
| --- | --- |
| at the first reboot | as above, and a command that fails after it is ignored |
| when the command exits with 0 | a command may only arrange a reboot, or do nothing at all |
| when both the command has ended and the host shows the level | (kept) a new leader can't learn how an earlier leader's run exited, so it waits for that run's lock and then goes by the level and the health |

The price is that a controller which dies for good in mid-run holds its hosts until `--patch-time-limit-s`.

The simulator had no patch command, and its operator rebooted each host once. Given a command that reboots up to three times and outlives leaders, it found within seconds that a
retry, a second roll and an uncordon could each open a host between two reboots. All had one cause: a host's failure was cleared when it was given another try. It is now cleared only when
the host has passed. Millions of seeds then found two more ways, which are in [bugs-found.md](bugs-found.md).

## Budgets across cells
Replicas are spread over racks on purpose, so a budget that counts within one cell fails the very groups that need it. The options were argued, and only the last was built.

| option | why not |
| --- | --- |
| give each cell a fixed share, as with a job's ceilings | the usual budget is 1, which can't be shared |
| a key in the store for each place | a lost or restored store frees places that are in use, and a dead leader's keys need clearing |
| break ties between claims by their age | unsafe: the younger claim may have been granted before the older one was visible |
| claim first, then ask every cell, and retry after a random delay | (kept) it stores nothing, but needs every cell to have a leader |

## Time left
The aim was an error within 20% from a quarter of the way through the main job without its faults. It is still narrowly missed. Each row is one run on a busy machine; "an eighth" has an eighth of
the memory and of the links' speed.

| estimate | run | error from a quarter of the time on |
| --- | --- | --- |
| the pace so far, plus the last patch | full size, 61 s | +52% at first, within 20% from a third of the way, then down to -32% near the end |
| the same | an eighth, 56 s | +10% to -29% |
| and no less than the fullest host needs | an eighth, 54 s | +21% at first, then +14% to -12% |
| that, without the wait for the first patches in the pace | an eighth, 57 s | +10% to -26% |
| the pace without that wait, plus half of the fullest host's own time (kept) | full size, 62 s | up to +25% until 36% of the way, then +19% to -4% |
| the same, two later runs | an eighth, 54 and 56 s | +14% to -14% |

The end is slow because few hosts are left to send. The early error came from the first wave's wait for its patches, which does not recur. Leaving that wait out made the estimate too
hopeful in the middle, until the slow end was added by Graham's bound for list scheduling. We did not tune the last five points away, since that would fit one scenario.

**At scale it was far worse.** We sampled the estimate inside `ferry plan`, on one cell of 200 of the weekend's hosts. A roll with a canary starts narrow, and its early pace says nothing
of its later one. So until it has widened, the estimate counts waves instead. Rolls without a canary, or with a low ceiling, still read long early on, probably because they patch empty hosts first.

| roll | error at 25%, 50% and 80% of the time: by pace alone | now |
| --- | --- | --- |
| with a canary (the default) | +7,794%, +297%, -29% | -8%, -8%, -32% |
| with a canary, and 4 hosts down at most | +104%, +28%, +11% | +94%, +25%, +10% |
| no canary | +28%, +26%, +15% | +30%, +29%, +23% |
| no canary, patches of 5 minutes | +107%, +41%, -9% | +115%, +53%, +21% |
| the same, and 20 hosts down at most | +10%, -15%, -55% | +15%, -7%, -34% |
