# Replaced checks

A fault test that is itself wrong may be replaced only by one as strict, and someone who did not make
the change must review it. These are the reviews, by the author of [the audit](../tests/audit/README.md).

| what changed | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| Promise 3 reads only lines that have an epoch (`6e4bd95`) | yes, it crashed | yes, the same rule |
| Pages may flow before `reconciled` in one epoch (`01f13a7`) | yes: faults are served during a full map | **no; mended.** An epoch that was given up in the middle of its map could be used again unnoticed. The destination's pause now uses an epoch up |
| Promise 1 allows the measured doubt between two clocks (`049ff54`) | for merged runs, yes | yes. It is 0 on one machine, and the steps must still match exactly |
| A power loss from outside excuses uncollected counters (`049ff54`) | yes: nobody could have read them | yes, only merged runs have such a fault |
| A roll may end without a host that keeps a lost guest's image (`b0f21b2`) | yes: the design forbids rebooting it | yes: it must hold nothing else, and be named |
| `percent_of_migrations` takes paths until the share is hit (`c3c703c`) | yes, it hit far more than the format says | it is a lighter fault, but the one that the format defines. The heavier one had passed, so it hides no failure. Figures of `main-job`, `odd-faults` and `in-flight-2000` from before and after can't be compared |
| `slow` gives the link a new queue (`78889c9`) | yes, it could block a link for good | yes: the same rate and limit, and it now drops what was queued too |
| A kept image is served again, in the agent and in Spin (`2807bff`) | the design changed, not a check | yes: no property or test was dropped, the mutant is caught by the same property, and only the receiver of the commit can reopen |
| The late frame waits for the destination's pause (`2f91694`) | yes: the frame was not always stale | yes, it only adds a demand |
| The emptied-store test names hosts, not their rack (`32297ba`) | yes: a rack's job stays open for 60 s by design | yes: the same limit, old disks as well, and the rack has a test of its own |
| A hang that the channel outlives is timed to its next page (`a6ff4da`) | yes: a hang below the silence limit needs no new epoch | yes: it is still timed from the hang's start, and the last bytes of a channel that is then given up don't count |
| Chaos keeps a tenth of the history, and spares hosts in both cells (`0d13e4e`) | yes: a bounded history that was still filling looked like a leak | yes for leaks, with the same limits. Growth up to the default bounds is no longer exercised there |

## Replaced by the reviewer
[The second review](#the-second-review) covers these.

**"Rejected frames without counting them"**, in one `main-job` run, was a race in the check. A hang on
r1h2 ended at 54.4 s and the lab patched that host at 54.5 s. The lab reads an agent's counters, then
unplugs it, then kills it, so frames that wake in between are logged after the last reading. That run's
records were not kept: this rests on its narration, and on the agent, where every such line of the log has
its count beside it. The old check wanted any count above zero. The new one wants each reading to cover
*every* frame logged before it was asked for, and the agent now counts before it logs.

**A resume inside a reset.** `foul-weather` in hybrid mode failed with "had not resumed 20.9 s after". The
logs show pages flowing 0.2 s after that reset began, while the lab was still resetting other hosts. The
check took the new epoch for the one that was hit, and waited for another. Now an epoch that first shows
while a fault is landing counts as new if it still delivers 3 s later, or to the end. The limit is the
same, and a test shows that an epoch which was hit too is still caught. The same record was judged
again, not run again. The old check had also left those 20 s out of `calm_stall_s`.

**The audit's own checks** were wrong five times in its first runs. Those records were judged again.

| the old check | what the record showed | the new check |
| --- | --- | --- |
| took "safe to reboot" for a word on the new boot | it came 10 to 40 ms after the host was back, and named the old one | holds each word to its own boot, and still wants the host empty at that moment |
| then gave a word to the boot before, if the request that first showed its boot was slow | the host was empty from the answer on | dates a boot by that answer, which is stricter |
| took a pause for the fence | installs under way ended within 1 ms, before the next epoch, as the protocol allows | fences at the first sign of a later epoch |
| found no cause for a loss | the process that `kill_guest` named was still listed just after its SIGKILL | allows a second for dying; the fault must still have hit that process |
| forbade `creating` and `failed` for a lost guest | the whole store had gone back to its creation, a case that fleet.md describes | allows them after a lost store only; never `running` |

## The second review
By someone who wrote none of Ferry or its checks. Five were looser than they needed to be, and were
mended in `951ecaa`; those mends only add demands. The kept records of four audits, twelve scenarios and
two chaos runs were then judged again, and [fresh runs](../docs/reports/final-check.md) made. No gap had
hidden a breach in them.

| what changed | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| A hang that the channel outlives | yes: in the failed chaos run, pages flowed 0.47 s after the hang began, and it said 11.4 s | **no; mended.** One late page passed for a resume if the channel then lay dead for over 3 s before it was given up. It must now deliver 3 s after the hang, or last to the next fault |
| A resume inside a reset | yes | for resets, yes. **For hangs, no; mended.** An epoch that slept through a hang counted as spared, as it delivered afterwards |
| Rejected frames are counted | yes, by reading the code; the record is gone | stricter for every frame before a reading. One after an agent's last reading can't be judged |
| The audit: a word on the boot before, and dating a boot | yes | yes: the host must be empty either way. It sets no limit on how old that word may be |
| The audit: the fence | yes: the protocol waits for installs after a pause | yes, it is the promise as written |
| The audit: a second for dying | yes | **no; mended.** It also excused the death of a process that began just after the fault |
| The audit: `creating` or `failed` after a lost store | yes, by fleet.md | yes: a guest that ran again would fail two other checks |
| The simulator: start, finish and complete in one step | yes | yes: all the demands of a start are made of it |
| The simulator: a second control block may abort | yes | **no; mended.** It excused every destination, even the very block that had started |
| The simulator: the last job is submitted again | yes: it had not been confirmed | yes: it must still end, and empty its host. That confirmed jobs are kept is the audit's to check |
| The simulator: a move passes for its retry after a rollback | the API's answer is wrong there, so this is a [limit](../tests/sim/README.md) and not a wrong check | **wider than that limit; mended.** It also excused moves planned after the rollback |
| The lab looks into hosts that an evacuation calls safe (`bf42182`) | it had a gap | stricter, and chaos still has it |
| Chaos's workload (`0d13e4e`) | yes: one cell emptied | faults and limits are the same, and it verifies nearly twice the moves a minute. Two changes had not been declared: six hosts are never killed, not four; and at most half of a cell is evacuated at once |
| `paused-300` caps each move at 100 Mbit/s (`9e23bde`) | yes: it broke no promise, but 17 moves had ended before the cut, so it never paused 300 | yes for what it is for: the same expectation, seed and cut, and 304 paused, not 287. The traffic is lighter, so it says nothing of an uncapped storm; the first try does, with 287 resumes within 0.83 s. Its time limit had gone from 400 to 900 s before either run, and both needed that |

Two things follow for the chaos runs. The one that passed had the seed and the check of the one that
failed, but the new workload. And the failed one passes today's check, for a transfer that crawls has
resumed: a collapse of the pacer now shows only in its unit tests and in the figures.

## Replaced in the final check
In `df00ce4`; someone else read it, and found that it still covers the whole boot that gave the word. The audit held a "safe to reboot" good until
the lab had *finished* noting that the host's power was back. On a busy machine that took 1.7 s, and the
new boot's agent had been up for 0.6 s and in service when it rightly took a guest. The word now ends when
the lab *begins* to restore the power, by when the boot that gave it is certainly over. The same record
was judged again, not run again.

## With the drills
**A crawl no longer passes for a resume** ([crawl.py](../tests/lab/check/crawl.py)). It only adds a demand. The
simpler rule, some share of the link in every second, is unsound: agents log progress in 64ths of a guest,
hold points stop bulk on purpose, and pages that a hybrid move copies again are not counted. So it takes the
most that can have arrived, and misses a crawl that is shorter than 10 s or than one such step.

**`old-store-new-boot`** was wrong in its first run. It cut the power of the source's whole rack, the
planner had chosen a destination in that rack, and the guest was rightly lost. Now there are two hosts and
only the source loses power, so every host that answers has still rebooted. Seed and expectation are the same.

**`outcomes_are_true`** met a move that had completed and was later called lost. Its guest had been deleted,
and the store then restored to the middle of the move, so nothing in the fleet knew better. Only that case
is excused: a restored backup, a move begun before it, a deletion asked for by then, and the word `lost`.
Once a false loss came to be retracted in full, the same check let a move be `lost` between a false
`declare-dead` and its true end, and began to demand that true end. The first kind of run declares nothing.

**The drills themselves** twice waited for what a restore had rightly undone: for the state of a guest
that the backup predated, and for a move to a host that an old declaration had quarantined again. The
operators now accept the first and uncordon the second; `lists_are_whole` still forbids any other forgetting.
`quarantine_holds` wanted such a host to be `dead` whenever it was not heard, but a new leader says `unreachable`
until the first report, as fleet.md allows. When heard it must still be quarantined, and never gain or lose a guest.
`patches_are_safe_and_come_once` went by a list of processes up to 0.1 s old; a guest on it must now have ended its
move off that host, by the agent's log, before the command began. `a_loss_is_presumed_only_after_silence` takes any
silent host of the cell as the cause for a deleted guest that a backup brought back, as the resync does. Those
records were judged again. A second reader found two of these looser than they needed to be, and both were
tightened: the list of processes is again the last up to 0.1 s after the command, and a quarantined host may let go of
an image (a finished source's, or an aborted destination's) only if that move ended after the declaration.

**Lost by the hosts file.** These are the auditor's reviews.

| what changed | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| Four `AfterAmnesia` tests became `census_test.cc` | they tested timers that are gone | stricter: every memory is wiped, and no loss may come in 1,200 s and two terms, with the file or without |
| The checker excuses only guests on a host wrongly declared dead (`7d6057e`, `5137dea`) | it had excused every guest of such a run | stricter, though that host's later guests are excused too. A guest that its operator gives up must be truly gone |
| The lab gives its controllers a hosts file | no | **no; mended.** Nothing on real processes ran without one any more, which is the default. `test_forgotten_host.py` now runs both ways, and so can the audit |

## The simulator's "back in service"
Before its last evacuation, the simulator waited until the leader showed every host in service. In 1 seed
of a million it took that from a leader that had not stored the uncordon, never answered it, and was deposed 2 ms
later; the last job then rightly found no room. A real controller holds such a read back until it is stored. The wait now
also demands that each host has really lifted its cordon, and still asks nothing of a host that is shown in service.
The auditor reviewed it: the operator does the same as before, and the wait only adds a demand.

## The event of a retraction
`false_losses` counted the retraction's events as soon as the guest ran, and once found none: events reach the log in
batches, 150 ms apart. It now waits for the move's later `completed` event, and then demands exactly one, as before.
The auditor reviewed it: the same count is demanded, of a log that is known to be complete up to a later event.

## The audit trail after a crash
`the_audit_trail_is_whole` missed a job whose controller lost power 7 ms after confirming it. The job was kept and
completed. controller.md has always said that a crash can lose the last fraction of a second of events, and that the
log is their lasting home, so the check asked more than is promised. It now allows that only if that very controller
was killed within a second of its answer, and then demands the entry in its log. The record was judged again.

## Slow samples in the last audit
Two checks failed at `9c17d67` on a crowded machine, both by trusting the list of processes for a moment that it did not
cover. Both now also use the time of birth in each guest's own record, and the same records were judged again.

| check | what the record showed | now |
| --- | --- | --- |
| `safe_to_reboot_is_true_and_latched` | a word on the boot before; the list took 50 ms, and caught two guests that the new boot made after that answer | a process born after the answer doesn't count against that answer |
| `completed_means_done` | the host was empty, and rebooting, as its job began; no list was made until the new boot had a guest | an empty list just before the job counts, if nothing was born there in between |

A second reader found both as strict: each demands what it did before, of a moment that is now known exactly.

Someone else reviewed these two, and the audit trail's above, and found each as strict as its promise.

## A refusal on a host wrongly declared dead
`Referee::on_false_testimony` (`5137dea`) also excuses a guest whose dead, unstarted receiver was on that host. This review
is by someone who wrote none of Ferry or its checks.

**The old check was wrong**: that host keeps the receiver's binding refusal, which rightly gives the guest back when the host
returns. **The new one is as strict as before on promises 1 to 5**, which never look at the excuse. **On losses it was looser than
the promises**, in three ways. A copy of the checker without them ran seeds 30,000,001 to 30,220,000, at `7466232`.
`28294ec` took the third excuse out of the checker itself; the first two remain.

| what it excuses | what is promised | without that excuse |
| --- | --- | --- |
| a dead receiver, even if the source has not committed to it | only a refusal after a commit undoes a loss | no seed failed |
| the destruction of such a guest, even if it is whole (older than this change) | a guest that is still whole carries on | no seed failed |
| every guest that comes to that host later, even after an uncordon (also older) | lost needs evidence | **seed 30029978 failed** |

In that seed a live host is declared dead, returns, is uncordoned and takes a new guest. While that guest is moving away, the
store goes back to the time of the declaration. The host is silent when the next leader starts, so the leader believes the
withdrawn declaration, and the guest is lost and its destination's image destroyed, though both halves were alive.
`28294ec` fixes it: a declaration that only the store remembers [proves nothing](../docs/internals/fleet.md#evidence) to a new leader.
Its author ran the same 220,000 seeds on it with the stricter checker, and none failed.

## The checks that changed with that fix
Reviewed by someone who wrote neither the fix nor these two changes.

| what changed | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `ARetractionReopensAMoveThatWasLostBeforeAnotherWasHeardOf` declares the host dead to the new leader, not in the store | its set-up relied on the bug | yes: it expects the same, and fails if either fix that it pins (`dcd35e2`, `9c17d67`) is taken out |
| The checker no longer excuses guests that come to a host after its false declaration | it hid the loss above | stricter: on the code before the fix it fails seed 30029978, as the new unit test fails there too |

**The checker was then too strict.** In fresh seeds (40013040, 40094493) an order to create a guest was on its way when its live host was
declared dead. The leader called the guest `failed`, on the operator's word, and it was born 5 to 10 ms after the declaration. Born a moment
sooner, it would have been excused; and no leader can call back an order. The checker now excuses a guest that was asked for before
the false declaration and born on that host, and no other newcomer. That changes no trace. Those seeds pass with it, to their ends, and
seed 30029978 still fails on the code before the fix.
A second reader, who wrote the fix but not this change, found it as strict as the promise: only that guest, on that host, is excused.

## A slow answer about the boot before
`safe_to_reboot_is_true_and_latched` failed at `28294ec` (hybrid, seed 156501). In seconds after the request was sent:

| when | what |
| --- | --- |
| 0 | the host is empty, and its power is coming back; a member of the store is frozen |
| 0.04 | the new boot's agent is up |
| 0.07 | a guest's image is made there, and starts at 1.51 |
| 1.73 | the answer arrives: safe, naming the boot before |

The answer was true when it was asked for, and a leader holds a read back until what it shows is stored. For a word on a boot that
has ended, the check demanded an empty host when the answer *arrived*, which nothing can promise, since any answer may be delayed.
It now demands it as of the request: a process born before the request counts, whether it is seen then or at the answer, and one born after
it does not. A word on a boot that has not ended is judged as before. The six records were judged again, and the same record fails
if that request is dated after the guest's birth.
A second reader found it as strict as the promise, which is about the `incarnation` that the answer names. No service can keep an
answer true while it travels; a client that reboots hosts must compare that name.

## Two guests of one name, taken for one guest started twice
The audit that ends every test of agents grouped guests' processes by name, so it failed the first test in which two guests
share one. Promise 1 is about a guest, not a name. That test now tells the audit which guest each process was, from the id in
its folder's name, and a process that it has not noted fails the audit. Every other test is judged by name, as before.

## A move to a revoked key
The first draft of `keys: an_agent_hands_no_guest_to_a_revoked_key` slept 3 s after the revocation and expected the
source to abort for that reason. The move was aborted, but by the leader, for the destination's silence, so the test
never reached the agent's rule. It now gives the source the same 3 s to hear of the revocation, and then freezes the
controller. Its assertions are unchanged.
## A verdict no longer ends a split guest
`endings: the_source_host_stays_dead_and_a_verdict_says_so` and `TheEnd.TheSourceDiesWithPagesSentButNotInstalled` demanded that a
controller's word that the source is dead destroys the guest. That was [the fault](completion-proof.md). They demand the same report of the loss, with
the same missing pages and no further step by the guest, and now that it is kept until it is deleted, after which nothing is left.
`a_guest_moves_on_before_its_last_source_has_heard` now gives the proof with its verdict. The simulator lets a stopped orphan of a guest that
a fault has doomed stay at rest, as it did a kept image, and no longer lets either stay, or any needed image be destroyed, after a mere false declaration.

## A fleet that had not settled
`api: idle_connections_lock_nobody_out` once counted 4 hosts in service, not 8: one of the two cells was missing from
the status. Its logs were not kept, so the cause is inferred. In 5 of 15 starts one controller took both cells, and it
hands one over 5 s later, in the middle of whichever test is running; for that moment the status rightly marks the cell
unavailable. The fixture `small_fleet` now waits until each cell has its own leader. No assertion or limit changed, and
handovers under load have their own tests in `controller_failures`.

## Waits while huge mappings come back
`Guest.FaultsOnEveryPartOfAHugePage` serves 1,500 faults and allows at most 1,500 recorded waits. Once the guest began
to rebuild its huge mappings after a move, it twice counted 1,501 or 1,502: a vCPU that touches a huge page while the
kernel is remapping it really does wait, and that rightly counts as stall. The test now counts the waits, with the same
limits and after as many further steps, before the userfaultfd is released and the remapping begins.
## The pacer's tests, eased without review
`2dd0f07` rewrote the pacer's tests on a model of a shared queue, and nobody checked that they were as strict. A reader who
had no part in that change has now compared them. The model is a better one, and it added five tests, but four checks were eased:

| test | before | after `2dd0f07` |
| --- | --- | --- |
| a link that stays slow is believed | 200 kB/s, and a rate under 400 kB/s | 2 MB/s, and under 4 MB/s: it no longer reached the slow end, where rounds are long |
| a latecomer backs off on loss | under twice the link's rate within 1 s | a mean queue under twice the buffer, after more than 3 s |
| a short stall is not a slow link | half the rate back within 200 ms | four fifths, but from 500 to 700 ms after the stall began |
| a slow flow whose answers come in pairs | the regression test of a move that crawled for minutes | dropped |

The test of climbing back also lost its false queues of up to 200 ms. All five are back in `pacer_rate_test.cc`, with their own link,
limits, times and seeds; only the calls to the pacer differ. The later tests stay too, with their limits and seeds.
The restored slow-link test earned its place at once: it failed two drafts of the [new pacer](congestion.md) that passed the eased
one, and in which a link that had slowed was taken for other traffic.
## Probes, in the wiretap and the simulator
No assertion changed. The wiretap took each connection's first frame for its hello; it now passes a probe's pings
through, and lists a connection as a lane from its hello. The simulator's lanes delivered a frame of many pages all at once,
after up to a second of nothing, so a probe beat them and "no false pause" failed in 5 seeds of 224. A real lane reports each segment
as it arrives, and the simulated urgent lane now does too. The same failure showed a fault in the core, which is fixed: it took the time spent
installing an answer for silence.

## A hang that holds nothing for the destination
`link_faults: a_hung_stream_delivers_its_pages_late[WARM]` waited in vain for a stale frame at the destination. The logs showed that none
had been sent: the hang fell between two faults, and the channel was replaced after 40 ms, before the source's next heartbeat. The
test had relied on heartbeats piling up for 1.5 s. It is now `a_hung_stream_delivers_its_frames_late`, with the same assertions in two forms. One lands the
hang as before, and looks for the stale frames at the source. The other freezes the source until a fault waits in its socket, so that the
hang is sure to hold pages, and looks at the destination.
## A liar that knew too much
The simulator's first lying host knew every guest's id, and failed 31 of 566 seeds. None of the failures was a destroyed or wrong guest. Most were the checker's own confusion
of ids and names. In the rest, the claim reached a leader that had not yet seen the guest, or had deleted it. Such a report is, byte for byte, what an honest host sends after
a move that the store has forgotten, so no leader could refuse one and believe the other. A real stranger does not know the id either, which is random and which
only the guest's own hosts are told. The liar now knows the id of every guest that the leader has seen run, and claims the others by name under ids of its own. Every check on real
guests and moves is as it was.

## Faults served on the fallback network
The first draft of `fallback: a_split_guest_runs_through_a_cut_and_its_move_goes_back` waited for a fresh `flowing` line. That is logged only after 100 ms
without a page, so it never came while faults were served steadily. The test now demands ten more pages within 10 s, where it had demanded one within 180 s.
Its rig also took a job that was still `cancelling` for ended, and now waits for the end; no assertion changed.

## A failed patch halts its roll
`Jobs.ASignalEndsAPatchAndAFailureEndsTheRoll` demanded that a failed patch ends the job. [It now halts it](rolls-that-stop.md), so the test demands that, with the same reason, that no other host
goes down in the next 300 s, and, as before, that the next host is back in service once the job has ended. The audit, the scenarios and the benchmarks ask for rolls without a canary or
halts, as they had, and one test of the patch command asks for no soak.

## Chaos deleted a lost guest by its name
Its client sent `DELETE /v1/vms/NAME` to a controller that was cut off, gave up, deleted the guest through another, and created a new guest of that
name. The first request arrived when the cut healed, 7 s late, and deleted the new guest, as it asked. The run called that guest stranded. The
client now deletes by the guest's id, as `ferry vm delete` does. The review below rightly said that this only avoided the fault. So the API now refuses a
`DELETE` by name (`identity: a_late_deletion_by_name_destroys_nothing`), and every test that deleted by name gives the id. No check was changed.

## The review of this round's replaced checks
By someone who wrote none of Ferry or its checks, from the whole difference to `d9a3d6e`.

| what changed | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| The agents' audit groups processes by guest, not by name | yes | yes: only tests that reuse a name tell it how |
| A verdict no longer ends a split guest | yes, it demanded the fault | stricter: the checker has lost its excuse for a false declaration |
| A move to a revoked key | yes: it never reached the agent's rule | yes, with the same 3 s and assertions |
| The small fleet waits for balanced leaders | yes, though its cause is only inferred | yes |
| Waits are counted before huge mappings come back | yes: those waits are real | yes, with the same limits. Nothing limits the waits during the remapping |
| The pacer's five restored tests | they had been eased | yes: each limit, time and seed is that of the commit before `2dd0f07` |
| Probes in the wiretap and the simulator | yes | yes: no assertion changed |
| A hung stream's late frames | yes | stricter: it looks at both ends |
| The fallback test demands ten more pages; `ends()` waits out `cancelling` | yes | stricter |
| A crawl's fair share counts cross flows | it had no such case | the same wherever there is no cross traffic |
| A failed patch halts a roll, and does not fail it | the behaviour changed on purpose | stricter: the next host must stay up. The audit switches the roll's guards off, so it does not check them |
| The simulator's liar knows fewer ids | yes | **no; mended.** The checker also skipped every event that named a made-up move, even the loss of a real guest. It now skips only made-up guests, and 20,000 seeds pass |
| `AHugeMappingGetsDirtyOnePageAtATime` was deleted without a note | not shown | its successor, on a real VM, demands that huge mappings are split while writes are tracked. It does not count dirty pages, but no promise rests on that |
| The chaos client deletes a guest by its id | partly: the API did what it was asked | every check is the same, but **the workload is easier**. A `DELETE` by name that is delayed in the network can still delete a later guest of that name. The CLI is safe, and the API's description warns of it |
| A benchmark's test went with the function that it tested | it had nothing left to test | no check on Ferry changed |
| A draft step of `a_refusal_in_one_cell` expected the wrong host to be the canary | yes, by rolls.md | yes: the step was new |
| `DELETE` now needs the id, which closes the hole in the chaos client's row; the audit sends it | yes | yes: no check changed |
| The patching drill retries a failed host, and resumes its halted roll | yes: a roll now halts on purpose | yes: the host must stay out until a retry, as before until an uncordon |
| The jitter test times datagrams | yes: TCP's ACKs drew delays too | yes, with the same count, seed and limits |
| A draft of `full_storage_stops_the_vm…` waited for a boot that a full disk may prevent | yes | stricter: it demands the error's text |

The liar also never claimed an image that had not started, or a move that had not committed. Both [hid a loss](bugs-found.md).
One test had never run, because pytest passed over it with a warning. It passes, and such a warning is now an error.

The reviewer replaced two drafts of their own. `a_host_cannot_invent_guests…` added the status's total to its parts, and now reads the total.
`a_host_that_claims_to_know_a_later_leader…` waited for the liar to be
sent orders, but the leader rightly hangs up first. It now waits for the first term to end, with the same assertion.
A step added to `api: a_refusal_in_one_cell…` skipped the canary, retried it, and demanded that it be patched next. But the roll rightly takes another canary as soon as the first is skipped.
The step now demands that exactly one host goes down, and that it is the job's canary.

## The jitter test times datagrams
`lab_network: jitter_varies_the_delay…` failed in a full run: the quickest of 60 round trips took 10.2 ms, against a limit of 10. With up to 20 ms each way, one
round trip in eight should be under that limit. But the test used TCP, whose ACKs draw delays too and hold up the data behind them. In three runs exactly one round
trip was under 10 ms, and the next quickest took 10.2 to 12.1, so one late wake-up failed the test. It now sends one datagram each way, and six of 60 are under 10 ms.
The count, the jitter, the seed and both limits are unchanged.

## The audit's patching drill resumes a halted roll
A failed patch used to end its job, and the drill waited for that. It now halts the job on purpose, so the drill waited for ever. It now does what the runbook says: it leaves the halt
alone for 2 s, as it did the failed job, retries the host and resumes. `a_failed_patch_keeps_its_host_out` therefore ends at the operator's `retry`, as it did at `uncordon`. The first job of
each level now completes, so it must also have patched every host. The faults, the seed and the length of the run are unchanged.

## A draft of the test of full storage
The draft of `real_vms: full_storage…` waited for the VM to finish booting, which a VM that its full disk stops may never do. It now waits only for the VM's creation,
and demands the error's text in the report, where the draft took any trouble. The stop went unreported all the same, which was [a real fault](bugs-found.md).

## An orphan that seemed to run
`dead-or-quiet` failed promise 5 with "reported lost, but still runs". The check took a process for running if its record showed no stop.
That was right while a lost guest was destroyed. Now it is kept as an orphan, and a vCPU that waits for a lost page never finishes its `Stop`.
Such a process is excused only if its agent logged `orphaned`, a vCPU is blocked, and no vCPU made an access more than 1 s after that line.
The scenario is unchanged.

Someone else read that change, and the reviewer's two drafts in `test_lying_hosts.py`. The orphan's excuse needs all three
conditions, each has a case in `report_test.py`, and a guest that touches a page after being orphaned still fails. The two drafts kept their assertions.

## An empty cordoned host

`test_a_cordon_and_its_reason_outlast_a_reboot` expected the state `cordoned`. But its host is empty, so it rightly moves on to
`safe_to_reboot`. The test now allows either state at first, then waits for `safe_to_reboot`, and checks the reason both times.
Someone else read the change, and confirmed that a lost cordon or a lost reason still fails it.

## The host that fed the canary

`RollPolicy.OneCanaryIsPatchedLoadedAndSoakedBeforeWavesGrow` expected a roll to begin one more host while its canary was being loaded. That host no longer
exists in the design, so the test now expects none, which is stricter. Its other steps are unchanged.

## The last job began between two reboots

The simulator's operator reopens every host that has power before it submits its last job, which must complete. With the new patch command, a host could be
off just then, and come back cordoned, so the job had no room (6 of 100,000 seeds). The operator now also waits for the command to end. What the job must do is unchanged.
## Checks that expected a guest's mishap to be fatal
Each of these asserted a limit that has been cured, or let one pass.

| check | it expected | now |
| --- | --- | --- |
| `endings: a_frozen_guest_on_a_restarted_source…` | no resume, and no loss, until the guest thaws | the move resumes within 10 s and completes while the guest is still frozen |
| `endings: the_sources_guest_dies_with_pages_missing` | a loss | the same outcomes once the agent has crashed too; without that, `guest_mishaps` demands completion |
| `disobedient_guests: a_guest_whose_socket_is_missing…` | an unresponsive guest until the test put the socket back | `guest_mishaps: files_are_removed…` demands completion with nothing put back |
| `cells-no-probe`, `deaths-in-recovery` | a loss from `kill_guest` on the source | a crash of that agent is added at the same moment, so that the loss still happens. The rest is unchanged |
| the lab's `losses.py` | any `kill_guest` on a source explained a loss | only if the agent was disturbed too, or the guest had not started. A unit test that needed a true loss now kills the destination |
| the lab's excuse for [an orphan that seemed to run](#an-orphan-that-seemed-to-run), and the Supervisor's unit test of it | an orphan might never record a stop | deleted: every lost guest must have recorded one |

## The kernel's evidence, by process
The lab told guests of one name apart by the time of each observation. So the end of an old guest's process, seen after its name had been used
again, could confirm a resume of the new guest. Each observation now carries the process id, and that process's own record says whose it is.
`recovery_test: an_earlier_guest_of_the_same_name_is_no_evidence` is the case. No limit changed.
## A host that claims a later leader
`a_host_that_claims_to_know_a_later_leader_ends_only_one_term` demanded that such a host end exactly one term, which was the fault
that remained. Its replacement demands that it end none, over 20 connections, with no proof, with the present leader's, with an altered
one, and with one that it signed itself. `one_host_can_prove_that_it_obeyed_a_leader_whom_the_store_forgot` checks the honest case.
*Review, by someone else: accepted.* The old figure described the old design and promised nothing. The new one allows less, and the test still
demands that the soak waits for a guest.

## An abandoned copy excused any later loss
`test_a_tampered_record_is_caught[a_live_guest_is_called_lost]` failed in 1 of 8 runs. The test was right, and the audit's check was too lax: it excused a
loss if any copy on the last destination had been killed before it ran, even one from an earlier, aborted move. Now only the copy that the latest commit chose counts.
The kept record passes as it is, and is caught when tampered with.

## When a canary passed

The simulator's new check, that no canary passes empty while guests wait, looked at the job when its event came out. An event waits for the store, so a guest that was
created just after the decision failed the check (11 of 1.6 million seeds). It now looks after the very poll in which the canary passes, and asks the same of it.
## The rationed window, and a draft of the wide storm

`RationedWindow.FaultsGoBeforeBulkAndNeverWaitLong` tested a destination that spaced its own fetches. The source now holds its answers instead, so that
code is gone. `answer_queue_test.cc` demands the same of the queue: the earliest rank goes first, and nobody waits over 4 s whatever the rate.
`Channel.ARationedSourceSendsAFaultBeforeBulk` checks that a fault outranks bulk.

The draft of `storm-thin-wide.json` rebooted its switch for 4 s, and expected all 40 moves to pause. But moves that have found their uplink overloaded rightly
wait 6 s before they pause: 24 of the 40 did not pause during the reboot at 834f038, and 6 with the fix. The reboot now lasts 7 s, and the link stays thin for the
same 16 s after it. Every expectation is unchanged, and 834f038 fails the 10 s promise in both forms.

## Review of the checks that changed with the second attack from outside
By someone who wrote neither the changes nor the code that they check.

| what changed | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| The simulated operator waits for a patch command before its last job | yes: it took a host between two reboots for one that would stay off | yes: the job must do the same |
| A host that claims a later leader ends no term | yes, it demanded the fault | stricter, in four forms |
| The simulator's liar may be a former host of the guest | no | stricter: it only adds lies |
| A frozen or killed source, and a missing socket | they demanded limits that are cured | stricter: each now demands completion, and the loss keeps a test of its own |
| `cells-no-probe` and `deaths-in-recovery` also crash the source's agent | they demanded a loss that no longer happens | yes: a fault was added and none removed, so they still test a loss in recovery |
| The lab's excuses for a killed source and for an orphan that seemed to run | they were right for the old design | stricter. The audit has dropped the first excuse too |
| The Supervisor's tests of an orphan's Stop | Stop became Halt | stricter: the guest must confirm it |
| The kernel's evidence goes by process | yes, a namesake could confirm a resume | stricter |
| The simulator judges a canary in the poll in which it passes | yes: it counted guests that were created afterwards | yes: the demand is the same, at the moment of the decision |
| `RationedWindow` gave way to `AnswerQueueTest` | its code is gone | yes: the same order, and the same 4 s |
| The draft of `storm-thin-wide` reboots for 7 s, not 4 | yes: it demanded 40 pauses, which nothing promises | yes, and the outage is longer. The reviewer also ran the 4 s form without that demand: it passed, and the slowest resume took 4.1 s |
## Reading the logs before they were written
On two cores, `rolls: rules_and_the_commands_around_moves_hold_across_a_change_of_leader` counted three finished moves
after a job of four had completed. The agents' logs, printed with the failure, had all four, and none overlapped. The test had read its copy of
those logs as soon as the API answered, but an agent writes its log on another thread, and the test polls it every 10 ms.
The test now waits for the fourth line, and then makes the same assertions.
## A draft of the test of a frozen orphan
The draft restarted the agent of a frozen orphan that ran behind `disobedient_guest.py`, and the new agent never heard from it. That rig answers from a
child process, whereas a new agent wakes only the guest's own process, so that a frozen QEMU stays frozen. The restart is now made with a real VM whose
`ferry-qemu` hangs. It demands the same completion, and also that QEMU is still frozen after the restart.

## A page's fault that was reported twice
`Guest.FaultsOnEveryPartOfAHugePage` failed once, on a machine that was compacting its memory, because the kernel reported a fault on a page that had been served.
It did not fail again in 600 runs, so the cause is not proven. But the kernel does not promise one report: it may wake a vCPU early, or drop a mapping, and the agent
has always mapped such a page again. The test exists to show that the guest sees no page without a fault, and still demands a fault for each of its 1,500 pages.
It now serves a repeated fault, for up to one huge page's worth.
## A cordon that came back with a backup
On two cores, the drills' `what_is_promised_comes` failed at `834f038`: an evacuation was refused for 90 s, as no host in service had room.
The backup had been taken in the moment between one evacuation's end and its uncordon, so the restore cordoned that rack again, and it was the
next job's only destination. The refusal was true, and erring toward a cordon is the safe side. The runbook, which the drill follows, did not
mention such cordons. It now does, and the drill's operator lifts them if its job is refused, but only once for each restore. Every limit is unchanged.
## An image that outlives its process
An agent serves a handed-over image even after its guest's process has been killed. The simulator knew that only if the destination had
already started the guest. If the kill came a moment earlier, it took the image for gone. So when that live host was then wrongly declared
dead, the checker did not count the declaration, and failed the true retraction that followed (38 of 4.5 million seeds). A declaration now
counts for such an image too, while its agent lives. Nothing else that the checker demands has changed.

The liar was also meant to forget the id of a deleted guest, but did so only if it reported in between. It now forgets at once.

## A draft of the test for a verification after a move
Its first draft had the source report the end while the model destination, still short of pages, went on reporting. The leader rightly
told that destination that its source was gone, and the guest was lost. The test now delays the destination's report, which is the case that it
is about. It fails without the fix.

## Review of the later changes
By someone who wrote neither the changes nor the code that they check.

| what changed | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| The rolls' test waits for the agents' logs | yes: it read them before they were written | yes: it still demands exactly four moves, none overlapping |
| A frozen orphan's agent is restarted with a real VM | yes: the rig answered from a child process | stricter for a real VM. The reviewer ran the model's case with the plain model guest, and its move completed |
| The drills' operator lifts cordons that a restore brought back | yes: the refusal was true | yes: only after a restore, once, and with the same limits |
| A guest's fault may be reported twice | yes: the kernel promises no single report, although that it was the cause here is not proven | on its purpose, yes: every page must still fault. It is looser about repeats, which nothing promises |
| A false declaration counts for an image that outlives its process | yes: the retraction was true | yes: it needs a wrong declaration of a host that still had the image |
| The liar forgets a deleted guest's id at once | yes, it knew more than the simulator's page says | it is the liar that the page describes |
| The destination of an aborted move no longer lies about that guest | not shown | **no.** It is as strict as in the last release, but weaker than the campaign before it. See [what a liar can still do](../docs/internals/fleet.md#evidence) |
| The draft of the test for a verification after a move | yes: its false report really lost the guest | yes, and it fails without the fix |

## The lab stopped looking

`in-flight-2000` failed once: all 20 moves of one pair "had not resumed 10.3 s" after a hang. Its records were not kept, so the cause is inferred. No move was shown as paused meanwhile, the figures were the
same for all, and the hang came while 2,000 guests were starting. In the next run, one look of the lab's kernel sampler took 13 s at that point, because it was a thread that had to win
Python's lock back after each system call. The checker dates a resume at no earlier than 2 s before the next sample, so such a gap alone gives that verdict. A replay of that run with one sample left out gave the same 40 violations. Another 120 hangs of a pair showed no resume over 3.5 s.

The checker and its limits are unchanged, and a gap still excuses nothing. The sampler is now a process of its own, and rests for half a second at most. Its longest gap in that scenario fell from 20 s to 2.5 s.

*Review, by someone else: accepted.* The sampler was at fault, as the replay shows, although the failed run's own records are gone. The checker is
unchanged, and gets the same evidence more often.
