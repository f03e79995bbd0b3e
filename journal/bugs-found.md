# Bugs found

Every bug that we fixed, grouped by its cause. Those in bold could lose or freeze a guest, or give a gravely wrong answer. Each has a regression test,
named as it was on that day. "Read" means that someone who had not written the code suspected it from reading, and the test then failed on the unfixed programs.

The first run of every cut and kill, at every phase and in both modes, found nothing: 120 of 120 passed. The bugs were where a peer, a guest, a host or the store misbehaves.

## The leader inferred what it could not know
A store can be old or empty, a report can be late, and an operator's word can be wrong. Each of these bugs took an absence, an order of
arrival or a stored fact for proof. Patching the inference brought the next bug. What worked was to make the verdict harmless:
[an agent frees memory only on a proof](completion-proof.md), [hosts are configuration](what-lost-means.md), and
[the status is derived afresh](one-way-reconciler.md). Most were found by the simulator, and by nothing else.

| what was wrong | how it was found | the fix, and its test |
| --- | --- | --- |
| A `migrate` job for a guest that its host had listed but not yet heard from was accepted, and never moved it | the set-up of `fleet_attacks` hung in two runs | 503 until its generation is known (`Verdicts.AGuestOfUnknownGenerationIsNotYetGivenAJob`) |
| **A guest with both halves intact was stuck for good** after its live destination was declared dead: the kept image ignored the destination's hellos | the simulator, 5 in 40,000 | the source serves it again (`endings: a_destination_that_was_called_dead_by_mistake_gets_its_pages`) |
| **A running guest was reported lost** after 5 s, not 60, when the leader that had found the store empty was itself replaced | the simulator, 1 in 200,000 | the store records that it forgot (`AfterAmnesia.TheNextLeaderTooWaits…`) |
| The same, with no wait at all, if the leader had been frozen or its clock jumped; or if no host answered in its first minute; and after 5 s, if every host that answered had rebooted | the simulator, 4 in 540,000 | the wait begins with the first sign that the store forgot, an old outcome is such a sign, and frozen time is no wait (`AfterAmnesia.…`) |
| A guest on a dead host was never reported lost, and its job never ended, if a timer gave up its parked move | the simulator, 1 in 100,000 | a dead host's guests are reviewed at each watch (`DeadEnds.AGuestOnADeadHost…`) |
| After a store went back in time, jobs never ended: a move outlived a guest that was being deleted, or that the store called new; a rolling job never emptied a host that the store called empty | the simulator, 6 in 60,000 | such moves end with their guests, and the host is emptied again (`DeadEnds.AMoveEnds…`, `…AHostThatTheStoreCallsEmpty…`) |
| An old record of an aborted move was shown as completed, because its guest had since moved on | the simulator, 4 in 40,000 | a move whose end nobody can tell is forgotten (`DeadEnds.AnOldRecordOfAnAbortedMove…`) |
| **After the store was emptied, a guest on a host that stayed silent for 60 s was reported lost**, while it ran | a known limit, judged against the design by [the audit](../tests/audit/README.md); `forgotten_host`, `VerdictsOnAForgottenHost` | hosts remember their cell's roster, and the resync covers it |
| After a store went back to before a guest had booted, that guest, lost since, was called `failed`, and a job on the host that kept its image never ended | the simulator, 1 seed in 6,000; `DeadEnds.AKeptImageShowsThatAGuestWhichTheStoreCallsNewWasLost` | an image shows that it ran |
| **A live guest was reported lost** if the store and every host that answered had forgotten its host | the simulator, 1 in a million; 5 in 40,000 once it [aimed at it](what-lost-means.md) | hosts are configuration, and without it a resync proves nothing (`Census.…`) |
| **After a rollback, a host's old declaration of death counted against its later boots**, so a split guest could be destroyed while its source lived | read | it is about the boot that it names (`OldDeclaration.IsNotAboutALaterBoot`) |
| After a rollback, an aborted move was shown as completed if its retry was | the simulator, whose checker excused it; 40 in 40,000 | an image names the move that made it (`DeadEnds.AnAbortedMoveIsNotTaken…`) |
| A guest that ran again after a false declaration left its move `lost`, and counted so in its job | the simulator, 224 in 40,000 | the loss is retracted in full (`false_losses: a_loss_is_retracted…`) |
| **A guest was called `failed` and created all the same**, if its host had just rebooted; asking again would make a second | the simulator, 3 in 40,000 | only the boot that was meant is told (`DeadEnds.AGuestIsNotCreated…`) |
| A quarantined host obeyed an order to delete a guest | read | the order waits for the operator (`VerdictsWithoutProbe.AQuarantinedHost…`) |
| A retraction missed a move, if the leader had heard of another move of that guest while it was called lost. The first fix did not store that for the next leader | the simulator, 1 in a million, twice | the record keeps both (`VerdictsWithoutProbe.ARetractionReopens…`) |
| A parked move was called aborted, and after a rollback the next leader let it go | the simulator, 1 in 700,000 | a leader lets go only what it parked itself (`DeadEnds.AParkedMove…`) |
| **A guest was lost in mid-move, with both halves alive**, if the store went back to a false `declare-dead` that an uncordon had withdrawn, and that host was silent when the next leader started | the simulator, whose checker [excused it](replaced-checks.md); 1 in 220,000 | a declaration that only the store remembers proves nothing (`OldDeclaration.LosesNothingIfItWasWithdrawn`) |
| **A leader could order a source to free pages that a split guest still needed**, after a reused name, a restored store or one host's false report | a check from outside: 8 of 8 guests in one evacuation | [a proof that the source checks](completion-proof.md) (`false_completions`, whose four tests fail on `d9a3d6e`; `endings: no_order_frees_an_image…`) |
| **A false `declare-dead` of a source destroyed its split guests**, and left those in mid-handover unable ever to run | the simulator excused it | the destination is orphaned, and keeps everything (`endings: a_source_that_was_called_dead_by_mistake…`) |
| With an old store, a move's record never ended if its destination had since become a source. The rebuild brought this in | simulator seed 144613, at `27d3cda` | a move is in doubt only until its destination answers (`DeadEnds.AnOldRecordOfAMoveEnds…`) |
| A move that had completed was called aborted, when an old store met a guest that had shut down | simulator seed 102701705, at `d8a21c4` | a shutdown proves that its generation was whole |
| **A running guest was reported lost,** with no liar: its source said that a retry had completed while the destination's last report still showed an earlier attempt's image, and its next showed none | simulator seed 102499508, one in three million | an image that has not started is no answer from its host (`DeadEnds.ALateReport…`) |
| A guest was presumed lost for a moment, between its destination's refusal and its source's next report | simulator seed 100379079 | the source is asked first |
| **A `DELETE` by name that was held up in a cut destroyed a later guest of that name** | chaos, with real VMs | a deletion must give the guest's id (`identity: a_late_deletion_by_name_destroys_nothing`) |
| A host that alone remembered a move of a dead guest never got a verdict, so it could never be emptied | simulator seeds 600477105 and 600532472 | verdicts need no record (`Lies.AHostGetsAVerdictOnAMoveThatIsNotBelieved`) |
| **A new leader showed a split guest's move as `queued`** while both hosts were silent, and accepted an abort | an independent check | the guest's record shows the handover (`Verdicts.ANewLeaderKnowsOfAHandover…`) |
| A verification just after a move could fail at once, if the source had reported the end first | an independent check, and a test that failed 2 times in 4 | it waits for the destination's report (`Verdicts.AVerificationWaits…`) |
| An orphan whose source had come back was briefly called lost, or presumed lost | simulator seeds 660797254 and 660833455 | the leader waits for a fresh report (`Verdicts.AnOrphanIsNotLost…`, `Verdicts.AFrozenImageWithAnOrphanedReceiver…`) |
| **A deleted guest came back as lost**, from the image on a source that had been cut off, or from an old disk's outcome; the image pinned its host | a check from outside; chaos | deletions are stored (`Verdicts.ADeletedGuestDoesNotComeBack…`, `false_losses`) |
| **After the store was emptied, an old disk's outcome listed a deleted guest as lost**, and failed a job | the simulator, seed 710280336 | only a host's first report can tell of a forgotten move (`NorFromOneThatTurnsUpAfter…`) |
| **After a store's restore, a host in mid-patch was opened: by a cancellation before it had reported, by a roll that gave up emptying it, or by an old record of its health check** | the simulator's bad firmware, 4 seeds in 40,000 | no host is opened unheard, or while it says that it stays closed, unless its patch was seen to succeed in this boot |
| A leader that was deposed between two writes left a proven host whose kind of hardware was not listed as proven | the simulator, 2 seeds in 700,000 | the list is derived from the hosts |
| A guest waited for ever beside an idle host to which it had once failed to move; an abort that came too late closed a path for the whole move | storms on a busy machine | [both are mended](test-time.md#the-third-round); `Jobs.AGuestDoesNotWaitForEver…`, `…AnAbortThatCameTooLate…` |

## A host was believed about what was not its own
A valid key says who is speaking, and not that it is true. Each fix for one lie left room for a better one, and
[judging between two hosts](lying-hosts.md) became the densest code that we had. What worked was to limit what a false word can do, and to [show a contradiction](conflict.md) to an operator.

| what was wrong | how it was found | the fix, and its test |
| --- | --- | --- |
| **Any host with a valid key could get a split guest's source image freed**, by reporting a later generation or a migration of its own. The leader took that as proof that the real move had completed | read; `fleet_attacks: a_valid_host_claims_a_guest_that_is_not_assigned_to_it` lost the image in all six forms | a claim is ignored and audited while another host shows the guest (`Adoption::is_contradicted`) |
| One host's key could end its cell's term again and again, by echoing orders that were never given; over half of all reads failed | an independent check | the limit of once a minute covers that claim too (`lying_hosts: a_host_that_claims_to_know_a_later_leader…`) |
| A move that one host invented kept another host's evacuation open for ever | an independent check | a move that no leader ordered, and that its other end denies, belongs to no job, also after an election (`lying_hosts: a_move_that_a_host_invents…`) |
| A host that knew a guest's id hid its loss, by claiming to wait for it | an independent check | only a move that the guest's own host has listed can keep it alive (`lying_hosts: a_host_that_claims_to_wait…`) |
| **A lying host had a running guest reported lost,** if the leader had not yet seen that guest | the simulator, in about 1 seed of 40,000 | [only a host's first report can bring a guest that we don't know it to have](guest-ids.md) (`VerdictsOnALie`) |
| One host's key could fill the store with invented guests | an independent check | a leader takes at most 4,096 unknown guests from one host (`lying_hosts: a_host_cannot_invent_guests…`) |
| **A lying host could have a guest lost for good,** if its source had been wrongly declared dead: the leader had the destination destroy the refusal that the source needed | the simulator's intruder, in 3 of 30,000 seeds | [a host that won a dispute is not enough](lying-hosts.md) (`Lies.AHostThatWonADisputeCannotHaveAnOrphanDestroyed`) |
| A lying host could take back a loss, keep a running guest `lost`, or have a real move called aborted | the simulator, in 4 of 3 million seeds | [a host that won a dispute is still doubted](lying-hosts.md) (`Lies.*`) |
| One host's key could force an election every minute, and keep a deleted guest listed | an independent check | leaders sign their terms; a deletion waits only for the guest's own hosts (`lying_hosts`) |
| **A cloned machine was taken for a reboot,** and the true host's guests were reported lost | an independent check | a second boot is refused while the first is connected (`lying_hosts: a_second_machine…`) |
| A host that once named the wrong cell had its guests listed twice for ever | an independent check | the hosts file decides (`lying_hosts: a_host_is_heard_only_in_the_cell…`) |
| A liar that had won a dispute was believed in full after an election, and a move ordered from it could keep the true host out for ever | the simulator's intruder | the store records the dispute (`Lies.ANewLeaderStillDoubts…`, `Lies.AMoveThatNeitherEndHas…`) |
| **A clone that called while the true agent restarted had its guests called lost, and a split one destroyed** | known, and documented | a new boot at another address is refused, and no move is routed to it (`images: a_clone_that_outlasts…`) |
| **A clone that had taken its host's address told a destination that the image was gone,** which destroyed a split guest | its first test | the MAC address tells it from a reboot (`images: a_clone_that_takes_its_hosts_address…`) |
| **A running guest stayed lost:** its host had won a dispute, and was then wrongly declared dead | the simulator, seed 681092320 | [disputes are gone](conflict.md) (`AHostThatWasOnceContradicted…`) |
| **A liar could have a guest's refusal discarded**, and so lose the guest, if its source was also wrongly declared dead | the simulator's [insiders](conflict.md) | a third host's claim ends no move and supersedes no image (`Lies.NorCanOneThatSpeaksFirst`) |
| A guest that was deleted where a liar claimed it ran on, unlisted, and pinned its true host | the simulator, seed 710296757 | it is listed again (`AGuestThatWasDeletedWhereALiarHadIt…`) |
| **A guest that was started at its host stayed shown as lost**, since a liar had told of it first | the simulator, seed 720185477 | one host's word refutes no other's (`SoIsTheTrueClaimToAGuestThatALiar…`) |
| Settling a conflict for a destination dropped its real move for a moment, so a budget was exceeded | the simulator, seed 730173809 | a move that a leader ordered is kept (`SettlingForADestinationKeepsItsMove`) |
| A guest that was started at its host was never listed, since a liar had told of it first and that claim was deleted | the simulator, seed 902859493 | deleting one host's claim refutes no other's (`DeletingALiarsClaimDoesNotHide…`) |
| **A host that claimed a guest in mid-patch was taken for one whose record was old, and opened** | the simulator, with a liar and a lost disk | it stays closed; `Rolls.AHostThatClaimsAGuestInMidPatchIsNotOpened` |

## A command was taken as done
Sending an order is not the same as its being carried out, and a guest may refuse, hang or answer late. The cure was always the same:
[compare what is with what should be, and repeat](obeying-guests.md), and report a change only when it has been confirmed.

| what was wrong | how it was found | the fix, and its test |
| --- | --- | --- |
| **A guest that refused its state was called completed**, and the source freed the only copy that could run | read; `attacks: a_state_that_the_destinations_guest_refuses_does_not_free_the_source` | *finished* waits for the guest's answer; a refusal ends it, and the source keeps the image |
| A guest that answered while the agent had no descriptors left stayed `BOOTING` until the next restart | read; `attacks: descriptors_run_out_just_as_a_guest_hands_over_its_own` | it is tried again each second |
| **A host with a running guest was called safe, and its patch command run.** It had been uncordoned and at once given a new job, which made the leader trust a report from before the uncordon | the simulator, 1 in 600,000 | the report must echo that order (`DeadEnds.AHostIsNotSafeWhile…`) |
| **A job hung for good if its source's agent restarted before the commit.** The order to hand over came before the guest had answered the new agent, was dropped, and was echoed, so it was never sent again | [the simulator](simulator.md), 19 of its first 20,000 seeds | it is repeated until the commit (`DeadEnds.ASourceThatForgets…`) |
| **A cordon, drain or uncordon that met a full run disk was echoed and never carried out**, so its job hung for good | the simulator, 20 of 2,944 seeds, once it ran [the agent's own code](host-core.md) and filled disks; `attacks: a_drain_that_met_a_full_disk…` | tried again at every report (`HostService.AnOrderThatMetAFullDisk…`) |
| A second answer from a guest, after two attempts to reach it, would have started a second source on its control block | read, while moving the code; never seen | only a guest that was found has its move taken up (`HostMigrations.ASecondAnswer…`) |
| A host that the API showed in service cordoned itself a minute later, on an old order that had met a full disk | the simulator, 1 in 400,000 | such an order lapses when the leader stops giving it (`HostService.ACordonThatMet…`) |
| **A source committed though its guest had refused to stop**, so the guest was reported frozen while it ran | moving a real QEMU with a device that can't migrate | [only a stopped guest with a state is committed](obeying-guests.md) (`disobedient_guests: a_guest_that_does_not_stop…`) |
| **A state that would not load lost the guest**, though its source was intact | moving between two QEMUs with different devices | the start is recorded only after the load (`disobedient_guests: a_state_that_does_not_load…`) |
| **A guest stayed stopped for ever, reported `running`**, when its `Resume` was lost in an agent's restart | a check from outside | the agent compares and corrects every second (`disobedient_guests: a_stop_that_lands_after…`) |
| A broken socket to a guest was never replaced: its move hung, or it never started | a check from outside | the same (`disobedient_guests: the_destinations_socket_breaks…` and two more) |
| A real VM whose QEMU hung was reported as running for ever | a check from outside | `ferry-qemu` pings QEMU (`real_vm_hosts: a_qemu_that_hangs…`) |
| A real VM whose storage was full was reported as running: each `Run` succeeded, and QEMU stopped it again at once | a new test | after a disk error, `Run` waits to see whether the request fails again (`real_vms: full_storage…`) |
| A cancelled roll showed a host in service while an order to drain it was on its way | simulator seed 102417967 | such a host stays out of service until it is uncordoned or reboots |
| After an agent's restart, a source whose record had already ended stayed listed as a paused move for good. Two changes had each removed one of the two calls that happened to poll it | `endings: a_source_never_takes_back_a_guest…`, within this round | a source is polled as it begins |
| An orphan's loss was reported at once, but its Stop waited for the next tick, so it could run on the pages it held for 200 ms after being reported lost | chaos, once; four more runs did not show it, so this cause comes from reading the code | the Stop was sent before the report; see the next row |
| An orphan's loss was still reported before it was known to have stopped, and a QEMU whose monitor was blocked on a page never stopped | reading | a new command, `Halt`, which needs no page, is answered first (`orphans`; [why](halting-orphans.md)) |
| With `Halt`, an orphan whose process hung was never reported lost | an independent check | after 5 s its agent freezes it (`orphans: …is_frozen_and_then_reported_lost`) |
| A lost VM's QEMU ran on until `ferry-qemu`, which the agent had killed, had finished exiting | reading | the agent kills the process group |
| When Halt overtook Run twice in one tick, the old socket stayed open, and Run's answer was counted as a bad message | the simulator, in 10 of 3 million seeds | the agent reconnects at once (`SupervisorTest.DropsTheOldSocket…`) |
| **A guest that ran was called failed:** its host refused it, restarted, and obeyed the repeated order | the simulator, seed 680712450 | a creation fails only on an answer to later orders (`ACreationHasNotFailedWhileItsOrder…`) |
| **A host whose record had been reset in mid-patch was taken as patched, by its level alone** | the same, seed 9178 | with a patch command, only a host that the roll has yet to begin on is |

## A roll took silence for success
A reboot is not the end of a patch, and a host without guests has proved nothing. Every exception for the canary, a retry or a cancellation
opened another way round the checks, and some fixes brought the next bug within the hour. They ended with [one rule for every patched host](one-health-rule.md).

| what was wrong | how it was found | the fix, and its test |
| --- | --- | --- |
| After a leader's restart, a host's patch command ran twice at once | a check from outside | [a lock that outlives the controller](guest-ids.md) (`controller_failures: a_patch_command_that_outlives…`) |
| Firmware that hung guests passed its canary, and reached every host | an independent check | a stopped or unresponsive guest fails the canary (`rolls: firmware_that_hangs_guests…`) |
| **A canary could pass with no guest, and bad firmware then reached other hosts.** One refused move was enough, and so was a cordoned or small canary, or a first cell with no guests | the audit of rolls, once | guests are sent to the canary itself, and it passes only by carrying one ([rolls-that-stop.md](rolls-that-stop.md)) |
| **A host was given guests at its first reboot, while its patch command still ran.** Firmware that reboots twice killed them, a late failure was ignored, and a command that did nothing completed the roll | an attack from outside | a patch ends only when the command has, and the host shows the level; a new leader waits for the earlier run's lock |
| A roll that was cancelled in mid-patch let the host back unchecked, and a new roll took a host that had failed its health as patched | an attack from outside | the first host fails, and the second stays cordoned until its turn |
| A guest that had once been presumed lost could later die without halting the roll | an attack from outside | a job forgets a loss that is withdrawn |
| Guests could die in a cell whose part of a roll had ended, and the other cells rolled on | an attack from outside | the cells that still roll ask the finished ones |
| A guest's command after a move could run before the command before it had ended | an attack from outside | the two share one queue |
| A host that was retried, or whose second roll was cancelled, got guests while its first patch command still ran | the simulator, in 3 of 20,000 seeds as soon as it had a patch command | a failure is cleared only when the host has passed, and every way to that waits for the lock |
| A roll never ended if a second host had been emptied during the trial, and the canary's guests needed its room | the simulator, in 1 of 1.6 million seeds | that host is put back into service |
| A host that falsely reported a guest in mid-patch went back to being emptied, so a cancelled roll reopened it while its command ran | the simulator, in 33 of 4.5 million seeds | such a host fails |
| **Firmware that made a host unfit for guests spread from canary to canary,** since each gave its place to the next. A host that had yet to probe its QEMU looked unfit too | an attack on the fix for empty canaries, within the hour | a canary that the patch has changed fails, and one that is probing is waited for |
| A canary passed though its Linux guests crashed and rebooted, or powered off | an attack from outside | either fails a canary |
| A host that was called dead in mid-patch, and came back, showed as `patching` and not as `quarantined`, so its roll waited for an operator who was never asked | the simulator, in 28 of 4.5 million seeds | quarantine is shown first |
| An overdue host that was retried while still away stayed cordoned after it had passed. The fix for retries in mid-patch brought this | read, the same day | a retry lifts the cordon again, and only the failure stays |
| **A patch command whose end no leader saw counted as a success, so guests went to a host between two reboots** | an operator's check | it runs again, and the host remembers that it is closed; `test_roll_mishaps` |
| **Only the canary was watched, so guests hung or died on every later host** | an operator's check | [one rule](one-health-rule.md) for all patched hosts; `test_bad_firmware` |
| **A rescue, and pre-copies under way, sent guests to the patch that had halted the roll** | an operator's check | one test, `may_receive`, for the planner and the handover; `test_bad_firmware` |
| **An evacuation refilled a host that had rebooted, and a backup revived a cancelled roll** | an operator's check | hosts stay closed, and restored jobs are paused; `test_roll_mishaps` |
| `host retry` did not patch again; hung guests got healthy hosts barred; a cancelled job's cap could not be lifted | an operator's check | `test_bad_firmware`, `test_roll_mishaps` |
| **A roll went on while guests hung on the same patch under another roll, or on a pilot rack; and so did one that was cancelled and submitted again** | playing an unlucky operator | evidence belongs to the patch level, not to the job; `test_bad_luck.py` |
| **A rescue of the unwell host ended the hold, and moved its hung guest before the healthy ones** | the same | it halts the roll, and sick guests go last; the same file |
| **A patched host that rebooted by itself while empty was then given guests** | the same | it fails; the same file |
| A roll with `--over-fallback` overlooked a patch that broke the main card, and any roll could start one more patch as such a host opened | the simulator's bad firmware | both hold the roll; the simulator's check "bad patch" |
| **A hold ended when the hung guest was deleted, as an autoscaler would; and guests could hang again and again without a halt** | playing an unlucky operator | a hang is forgiven once, and only if the guest recovers; `test_bad_luck.py` |
| A guest that had been sick before a roll stayed excused when it was well again on a patched host | the same, 4 seeds | being well anywhere ends the excuse |
| **A guest that hung on the patch was excused after a store was restored or emptied, or on a host flashed by hand** | [the independent check](independent-check-0.3.md) | a host's own level decides; `Rolls.AGuestThatHangsOnThePatch…` |
| **A new leader did not know a silent host's level, so a pilot host's panic stopped holding the roll** | the same | the store keeps the level; `Rolls.ANewLeaderKnows…` |
| **A roll ran on while one of the same patch had halted for a lost guest in another cell** | the same | the cells' news covers rolls of one level; `test_bad_luck.py` |
| **A rescue and then a cancellation cleared a patch that had killed a guest** | the same | only resuming clears it; `Rolls.ARescueAndACancellation…` |
| A canary whose card flapped neither failed nor ended its soak, so its roll never ended | the same | a host has recovered only after a minute of health; `Rolls.ACanaryThatIsNeverWell…` |
| **A host that fell back to its old level was counted as done** | the same | it fails; `Rolls.AHostThatGoesBack…` |
| **A roll refilled a host that had been evacuated for repair, and went on through firmware that hangs one guest on every host** | the independent check | `Rolls.AHostThatWasEvacuated…`, `Rolls.APatchThatHangsAGuestOnce…` |
| Two cells flashed a canary at once: the first lost its turn while its host kept a lost guest's image, and took it back without asking | chaos, 1 minute in 80 | it waits until the later cell says that it waits (`Rolls.ACellThatLostItsTurn…`). News takes half a second, so two hosts that are empty already could still start together |
| A patch was confirmed by the roll's last verdict, which could be older than a report of a hang | the simulator's seed 902073973 | a symptom that the guard has yet to judge calls it off; `Rolls.APatchIsCalledOffByTheVeryReport…`. Our first fix counted every symptom, so a dead host stranded a roll without a limit, in 6 of 9,780 seeds |
| A guest whose loss was counted and then retracted could hang without holding the roll | the simulator's seed 900330218 | a counted loss excuses no sickness; `Rolls.AGuestWhoseLossWasRetracted…` |
| A pilot host was `completed` before its soak; firmware that froze one guest on each host reached four; a roll waited for a dead controller's lock without saying so | the independent check | [the last hosts soak, and a mishap widens nothing](one-health-rule.md#choices); `Rolls.TheLastHostSoaksToo…`, `…HangsAGuestOnceOnEveryHost…`, `…WaitsForAnEarlierPatchCommand` |
| A card that flapped less often than once a minute kept its roll from ending; and a cell that regained its turn could flash a second canary within half a second | read | a soak has a deadline, and such a cell waits for the news to go round; `Rolls.ACanaryThatIsNeverWellForItsWholeSoak…`, `…ACellThatRegainsItsTurn…` |
| A host that had soaked empty still counted as proof when the hosts with guests failed and were retried | the simulator's seed 900931738 | a retry makes it soak again |
| A cell whose guest fitted nowhere gave its turn to the next, and went on when room came, so the roll passed `max_in_flight` and could pass `max_hosts_down` | the audit, in 1 run of 9 | such a part has failed for good; `Rolls.ACellThatGaveUpForWantOfRoomStartsNothingMore` |
| **An evacuation kept sending guests to a host on which each died; and the roll of a fix sent guests to the firmware that it replaced** | the independent check | one test of "last resort" for every job; `Jobs.AnEvacuationTurnsAway…`, `Rolls.TheRollOfAFix…` |
| Firmware that hid half the memory reached every host; a change of leader forgot a guest's hang | the same | both are judged from the host's record; `Rolls.APatchThatHidesMuchMemory…`, `…ANewLeaderKnowsThatAGuestHasHung…`. Our first fix counted one hang twice across a change of leader |
| A patch began in the very step that failed another host, before that failure was recorded | the simulator, seed 915217244 | it is asked for again afterwards (`APatchWaitsUntilAFailureThatIsTolerated…`) |

## The host was assumed to work
Disks fill and hang, files are removed, descriptors run out, and one path names different files on two hosts. A split guest must depend on
[nothing but memory that it holds](where-state-lives.md), and [no page may wait for anything else](slow-host.md). Nearly all were found by
someone who had not written the code.

| what was wrong | how it was found | the fix, and its test |
| --- | --- | --- |
| An agent could not restart with a full run folder, which stranded its split guests | read; `attacks: an_agent_restarts_on_full_disks` | a restart writes nothing |
| With many guests arriving at one host, the last prepares were aborted while they waited for memory | `paused-300` on real machines, which is its only test | the allowance counts all that the host is reserving |
| In a flood of handshakes a controller ran out of descriptors, could not start the patch command, and failed the job as if the patch had | 24,000 hollow hosts; `HostCommand.WaitsOutAShortageOfDescriptors` | the command waits, and strangers get half of the descriptors that are left, not half of all |
| **A guest that had moved away was reported lost**: on a full disk its source kept an old tombstone, died while freeing the image, and the next agent read that the guest had died there | the simulator, 1 in a million | a tombstone that can't be replaced is removed (`HostMigrations.AFullDiskLeavesNoWord…`) |
| A lost guest was reported with 0 pages missing and no list, if its destination's agent came back with an empty disk before a leader had heard | the scenario `deaths-in-recovery`, 1 run in 4 | the list is kept in the run folder too, and a number that nobody gave is left out (`endings: the_list_of_missing_pages…`) |
| **Every incoming guest froze** while the log's reader stalled; and a hung disk kept a move from resuming | a check from outside; then reading all that the page threads call | [threads for the log, the disk and accepting](slow-host.md) (`test_slow_host.py`) |
| A tmpfs that was full for a moment left a guest unmovable, or **killed it** when it touched a hole | a check from outside; then its test | holes are never read, and a dense image has none (`test_slow_host.py`) |
| A real VM never had huge mappings | a new test | its RAM is aligned (`real_vms: huge_mappings…`) |
| **A real VM moved to a host where its disk's path named another file,** and ran on that one | an independent check | the destination must see the source's lock on each writable disk (`real_vm_hosts: a_host_that_cannot_run_the_vm…`) |
| A new agent called a live guest dead if its socket had been removed. Its host became safe to reboot, and its split half was destroyed | an independent check | a process that still has the guest's output file open is the guest (`disobedient_guests: a_guest_whose_socket_is_missing…`) |
| **A split guest was lost when its old process on the source was killed,** though the agent still mapped every page | an independent check | the image outlives the process (`guest_mishaps: the_sources_qemu_is_killed…`) |
| A restarted source could neither resume nor abort a move while its guest hung | an independent check | it opens the guest's files through `/proc` (`endings: a_frozen_guest_on_a_restarted_source…`) |
| **A split guest was lost if its folder, or the host's state file, was removed and the agent restarted** | an independent check | both are restored from what the guest's process holds (`guest_mishaps: files_are_removed…`) |
| An agent would not start while one of its addresses was missing, so a split guest stayed frozen though the other network worked | an independent check | an agent that has guests listens with `IP_FREEBIND` (`guest_mishaps: an_agent_starts…`) |
| **A real VM's read-only disk could be another file on the destination** | an independent check | each copy of a VM locks a byte of its own in each disk, and the next looks for it (`real_vm_hosts: a_replaced_read_only_disk…`) |
| A real VM was handed over to a tap whose bridge had gone or been made anew | an independent check | `Load` joins the bridge again, or refuses (`real_vm_hosts: the_destinations_bridge…`) |
| An agent exceeded its CPU budget while it reserved memory that had never been touched, because the cap on debt forgave eight threads' long steps | `test_cpu_budget.py`, by 2%, on a busy machine | only the debt of threads that can't wait is capped (`CpuBudget.HoldsManyThreads…`) |
| `systemctl reload` failed on a minimal Debian, so nothing could be revoked without a restart | installing the package under systemd | it depends on `procps` (`package: the_units_run_only_programs_that_installing_the_package_brings`) |
| **A split guest was lost when its old process died and the source's agent then restarted** | a check from outside | [images are named files](images.md) (`images: the_sources_guest_and_agent_both_die…`) |
| An aborted move's room went to the next guest while its memory was still held | a check from outside | a guest is launched only once the memory is free (`images: an_aborted_moves_room…`) |
| After an agent's restart, a stopped guest waited for another's reservation | a check from outside | an image that has its memory is not reserved again (`images: a_stopped_guest…`) |
| **With `/run` full, a host refused its new leader, and its running guest could be declared lost** | a check from outside | the state is saved in room that was set aside (`images: a_host_whose_run_folder_is_full…`) |
| An agent that was pinned to a few cores of a busy host never polled for faults | a probe of CPU cost | the host's load is compared with the host's cores |
| etcd's NOSPACE alarm stopped every cell, and `ferry-store status` exited 0 | a check from outside | a concern, and `ferry-store clear-alarm`; `test_status.py` |
| A real VM that wrote to slow storage froze for up to 3.2 s, as QEMU flushed the host's cache inside the stop | a Debian server on storage of 50 MB/s | writable disks use direct I/O, or are refused (`real_vm_hosts: what_cannot_move…`, `./dev debian slow-writes`) |
| An empty host that was upgraded from 0.2 could not start its agent, since the state file had a new format | `upgrade: an_upgrade_from_0_2_is_refused…`, within the hour | an empty host drops a state that it can't read, if another version wrote it |
| **A host could say "safe to reboot" with no mark on its disk, and so boot open** | the same: its run folder was full as it was told to open | the mark goes only once the host is open, and a new agent restores it |
| An agent that restarted with an old disk kept that disk's note to boot closed | reading, after chaos had found such a note | it rewrites the note either way (`HostService.AnOldDisk…`) |

## The rate was steered by a misleading sample
A short stall, a needless retransmission or a busy host looks like a queue, and a crowd behaves unlike one flow. Models missed most of these;
real machines and packet captures found them. Each fix added a constant to [the pacer](congestion.md), which was a warning in itself.

| what was wrong | how it was found | the fix, and its test |
| --- | --- | --- |
| **A stall too short for a pause made the pacer drop to 100 kB/s**, and it took ten seconds to climb back: a 4 MiB guest was split for 11 s | [chaos](../tests/lab/chaos/README.md), seed 1: a hang of 0.4 s, which the checker timed to the migration's end | a round with one long gap is dropped (`PacerTest.AStallTooShortForAPause…`) |
| A slow flow whose answers came in pairs stayed at the least rate for minutes | eight real machines; `ASlowFlowWhoseAnswersComeInPairsSpeedsUpAgain` | long gaps are believed until a round passes without one |
| On a very thin link, a crowd's retransmissions, fenced lanes and probes kept guests blocked for 16 s after a heal | a variant of a storm, and then a packet capture | [the source queues its answers](thin-links.md); `storm-thinnest.json` |
| A crowd of hosts with two moves each had no ration at all | the same capture, on a wider storm | every resume after an outage starts with a ration; `storm-thin-wide.json` |
| **One needless retransmission made a long path look queued for good,** so migrations crawled at 1 Mbit/s on an idle link, or competed with nobody | 200 guests of 1 GiB on 16 machines; the job timed out | only TCP's own least round trip is believed (`PacerTest.OneImpossiblyQuick…`; [how](many-machines.md#2000-guests-of-1-gib)) |
| A host that stalled for 3 ms now and then could hold a move at a seventh of its link, once the window was made larger | `PacerTest.ABusyHostIsNotTakenForAFullLink`, before the change was used | a queue that vanishes at once confirms no capacity ([how](cpu.md#slow-links)) |
| One destination's thin port held up every guest that left the same source | an attack from outside, minutes after the queue of answers was written | only paths that have resumed or are losing share a ration; `rations_test.cc` |
| A migration at the lowest rate grew by 6% a second behind its neighbours' queue | `storm-giants` failed now and then | [a floor that only loss lowers](congestion.md#four-more-ways-to-starve); `pacer_rate_test.cc` |
| On a full 20 Mbit/s link, a move paused falsely 0.1 s after its start: a probe beat an urgent lane that was only losing packets | `link_faults: a_full_slow_link_is_not_taken_for_a_cut` on two cores; then 11 of 700 starts | while bulk arrives, the urgent lane gets 0.4 s and not 0.08 s: 0 of 700, run side by side (`Finding.AnUrgentLaneIsGivenLongerWhileBulkArrives`) |
| A move whose first channel broke never found a black hole. Its resume brought a ration, so the destination waited 3 s to probe, and the source gave up each channel after 1.5 s. It was aborted safely, but with the wrong cause | `paths: a_job_goes_round_a_host…` failed in 1 of 7 runs on crowded cores | before the handover, a source that tells of a ration is as patient as its destination. A first fix (`636af3f`) spared only moves that had sent no page, and hybrid moves still failed |
| `ferry vm adopt` exited 0 and damaged the VM: IDE disks and CD-ROMs vanished at once, and the boot order, sector size and identity at the next reboot | adopting a Debian server that was started in 25 ways | the command is removed. It guessed a machine from a running QEMU, and no list of checks makes that guess safe |
| With a fallback network, a resume sometimes took 1.5 s. A return to the main network brought a ration, and if that network failed again just then, a ping waited 0.5 s and its answer 1 s | main-job-fallback, in about one run of four | congestion no longer delays a probe of the other network, and the first ping waits 0.25 s (`Finding.CongestionDoesNotDelay…`) |
| A hang just after a resume cost 1.5 or 3 s, since [an outage was taken for a slow path](hang-after-resume.md) | the main job at a quarter of its size | a probe counts only if the channel beats it, and a prompt channel is probed under a ration (`OutagesAreNotTakenForASlowPath`, `ARationDoesNotDelayTheProbe…`) |
| A pre-copy that waited for its turn after a storm crawled for 10 s, as its rate never grew again | storm-thin-wide in hybrid mode | no move waits within 10 s of a ration; the same scenario |
| A guest stalled for 28 to 40 s beside bursts on its destination's link, since the pacer trusted no sign of other traffic on a path of over 0.4 ms | busy-destination | [a new pacer](rate-controller.md) (`AFlowThatStartsAmongBurstsFindsItsRate`) |
| A pre-copy that had to wait for its turn just after it resumed then crawled | `stale-streams` in hybrid mode, once | [the wait is not measured](test-time.md#scenarios-that-starve-their-neighbours); `PacerTest.AWaitJustAfterItsStart…` |

## The protocol met a rare order of events
The handover and the fence held. The bugs were in dialling again, in hybrid mode's copies, and in frames that came late or twice. They needed
up to 400,000 seeds of [the simulator](simulator.md), so a short run proves little. A resume must not depend on a clock, an address or a packet's size.

| what was wrong | how it was found | the fix, and its test |
| --- | --- | --- |
| The `half` hold point overshot, as pages being written counted neither as in flight nor as arrived | `attacks: no_zeros_are_served_in_place_of_a_truncated_image` saw 32 pages too many | the gate counts them |
| A second control block redialled for ever | [the Spin model](spin-model.md); `second_block` | the source answers it with `SourceGone` |
| **A destination whose bulk lane didn't connect gave up its channel and never dialled again**, if its vCPUs were all blocked and nothing else arrived. It set no timer, so promise 4 was broken | [the simulator](simulator.md), 1 in 400,000 | it dials in the same step (`DestinationChannel.DialsAgainAtOnce…`) |
| A provisional copy that an agent died while overwriting was passed by the dirty sync. No guest was at risk: a clean page is overwritten with the same bytes. But it took that argument, and a plain `memcpy` | the simulator, 5 in 40,000, as it takes a half-written page for garbage | the copy is forgotten first (`GateTest.AWarmCopyThatWasBeingOverwritten…`) |
| A plain cut needed the full map, if a dirty sync had named provisional copies that never arrived | the simulator, 1 in 300,000 | the ledger counts them (`Ledger.AgreesAfterADirtySync…`) |
| A cancel counted as a pause, if a bulk lane came just after the source had aborted and its closing overtook `SourceGone` | the simulator, 1 in 60,000 | the lane is left for the destination to close. Only the simulator's own version of this is tested |
| A plain cut needed the full map, if a fault's answer had been dropped at the gate while a provisional copy was being written | the simulator, 1 in 40,000 | the ledger counts those pages (`Ledger.AgreesAfterAFaultsAnswer…`) |
| **A split guest stayed frozen after a cut** if a certificate had expired or a clock had stepped | from outside; `tests/integration/test_certificates.py` | [the migration remembers a date](certificate-dates.md) |
| **A link that dropped large packets froze guests,** stalled their job beside healthy hosts, and nothing needed attention | a check from outside | [padded pings before the handover, small segments after it, and health judged by progress](../docs/internals/paths.md) (`test_paths.py`) |
| A move never resumed after its source's address had changed | a check from outside; the simulator then found the same for a refusal and an orphan | the leader passes the new address to every side that still dials (`paths: a_move_resumes_after_its_sources_address_has_changed`) |
| **A guest ran on a stale page** after hybrid mode's later passes, if a fetch reached the source twice: the second cleared a dirty bit, and its answer was thrown away. TLS lets no frame be replayed, but the protocol must not lean on that | the simulator, 1 in 30,000 | only the first fetch of an id clears bits (`Passes.AFetchThatComesTwice…`) |
| A frame that was already in the socket made a destination forget that its source had been called dead, so its guest was not stopped and no missing pages were listed | `endings: a_source_that_was_called_dead_by_mistake…` hung in 2 of 96 runs under load | only a frame that comes a silence limit later counts against the verdict |
| **A guest that was reported lost ran again,** when its dead source's last welcome arrived late | simulator seed 610363946 | an orphan gives up the dial that it had begun (`TheEnd.AWelcomeThatWasOnItsWay…`) |
| Handshakes that lacked CPU passed for a black hole. The move then stayed on small segments until full-sized ones had been steady for 2 s, by when the leader had aborted it | a hybrid storm at a load of 144 | a move that small segments bar goes back at the first proof (`Finding.ABarredMoveGoesBack…`). In four storms at ten busy threads for each core, such aborts fell from seven to one, so it is not cured |
| A roll that was held also stopped its pre-copies, so one that a fault had interrupted did not resume for 21 s | the main job in hybrid mode, seed 103 | an order to wait holds only the handover; `Passes.GoOnThroughAPauseWhileTheHandoverIsHeld` |
| A pre-copy stopped for good on a healthy channel. Most likely the order to wait for its turn arrived after the one that lifted it, as the source's threads can swap two frames | chaos, 1 minute in 176; the cause by reading | a frame skips its thread's queue only if that is empty (`Reactor.ItIsNobodysTurn…`). A first fix (`81b56d93`) let the order lapse |
| After a storm, moves on hosts that were short of CPU crawled on an empty link, since the pacer took late acknowledgements for its own queue | `storm-thin-wide` on one or two cores | [a flow with a packet or two in the queue does not yield](storms-short-of-cpu.md) (`PacerRate.AFlowAtTheLowestRateClimbsThough…`) |
| A pre-copy was aborted for a black hole as soon as small segments won by luck, since the outage before counted as evidence | thin storms in hybrid mode | only the time on small segments counts (`Barred.OnlyTheTime…`) |
| A pre-copy whose source's agent restarted did not resume until an order allowed its handover, so not while its roll was held | reading | it goes on by itself (`precopy: a_precopy_outlasts_its_sources_agent…`) |
| A held pre-copy of an idle guest sent no full-sized packet, so the guest could be handed over into a black hole that had opened meanwhile | reading | every pass proves the path (`paths: a_black_hole_is_found_by_a_held_precopy…`) |

## Input or a credential was trusted too far
A peer's frame, a guest's descriptor and a recovered record are all input, and must be checked like an order. A key or a token must be checked for
as long as it is in use, and not only at first.

| what was wrong | how it was found | the fix, and its test |
| --- | --- | --- |
| An answer could carry other pages than its fetch had asked for, and they were installed | `frames: each_bad_frame_is_counted_and_costs_one_channel` | it is a bad frame |
| A guest that truncated its image on the huge tmpfs, which can't be sealed, killed the agent with SIGBUS | known; `attacks: a_guest_that_truncates_its_image_harms_only_itself` | `BusGuard`; nothing read after it trips is sent or held, and the guest is ended |
| **A sparse image, or any on a host without `--huge-dir`, was lost if its guest's process and the agent both died** | known, and documented | every image is a named file (`images: the_sources_guest_and_agent_both_die…`) |
| With libvirt's default `dynamic_ownership`, the copy of a VM that ended gave its disk to root while the other copy used it | known, and documented; nothing checked the setting | each domain has a label that leaves owners alone (`real_vm_hosts: an_installed_ferry_moves_a_vm…`) |
| A guest that passed a socket off as its userfaultfd stopped the agent's urgent thread for good, and with it every migration | read; `attacks: a_guest_that_lies_on_its_socket_is_given_nothing` | the kernel is asked what the descriptor is |
| A guest that had escaped its seccomp filter could hand a new agent a control block of its own making. One at the last epoch stopped the agent on a check, and one with a reason that is not UTF-8 made the host's reports unreadable. Reading on showed that 0 vCPUs divided by zero, and that the migration's id, which names a file, could be any path | the [`control_block` fuzzer](../tests/fuzz/README.md), at its third input | a record is checked like an order (`ControlBlockTest.IsRefused…`, `TheEnd.AReasonInAFoundRecord…`) |
| A host that reported a migration of an absurd size made the leader overflow a duration, which is undefined | the `outcomes` fuzzer, under UBSan | the size is capped there (`tests/fuzz/found/outcomes/absurd-size`) |
| A lane kept one AES-GCM key for ever, and a 512 GiB guest is past TLS 1.3's limit for one | read, from outside; `certificates: a_lane_changes_its_key…` | a new key every 64 MiB |
| A stream of events went on after its token was withdrawn | an attack from outside | each batch checks the token again |
| A typing error in the rules file, or a webhook that hung, held up a key's revocation | an attack from outside | each file is reloaded by itself, a failure needs attention, and a reload breaks off a request |
| A controller that was reloading accepted new tokens a moment before it showed its new certificate | `api: sighup_brings_new_tokens_and_certificates`, once on a busy machine | it reloads the certificate first |
| `ferry keys rotate` took a step before the last was installed, which cut the controllers off from the store | an operator's trial | [it asks the fleet first](keys.md#what-an-operator-would-not-sign-off) (`keys: a_step_of_a_rotation_is_refused…`) |

## The API showed what was not so
A figure needs its age, a count must include what is still under way, and an answer must wait until what it shows is stored. Whether all is well must be [judged once](one-status.md), and not by each client. Watching the
dashboard and [auditing every answer](../tests/audit/README.md) found these. No check of the promises could.

| what was wrong | how it was found | the fix, and its test |
| --- | --- | --- |
| An agent refused false controllers, but did not count them | `fleet_attacks: a_host_that_poses_as_a_controller_gives_no_orders` | they are `refused_connections` |
| A blocked vCPU added no stall until it ran again, so a pause looked free | the dashboard's stall curve stayed flat through a cut | reports count the waits in progress |
| A job lost the stall of moves whose source reported the end first | the same curve fell from 30 s to 10 s at a change of leader | a late figure is added to the job |
| The runbook called a declared loss final, though a guest whose host comes back is reported running again | the audit's reading of the documents | the runbook says so |
| Jobs of one millisecond were listed by id, and not oldest first | the audit's `pages_are_in_order`, which is its test | the cursor has the whole time |
| A request repeated at the same moment, under the same key, got 409 if its job spanned cells: its rehearsal clashed with the first request's job | `api: a_job_over_two_cells` failed in 4 of 20 runs | a rehearsal of a job that exists passes (`Jobs.TheRehearsalOfARepeat…`) |
| **A leader answered reads with what it had not yet stored.** As the store went away it showed a job `completed` that its successor showed `running`, and listed one that was then gone | the final audit, seed 363534; `controller_failures: a_job_that_could_not_be_stored…` | an answer waits until what it shows is stored (`Reign::release_reads`) |
| Every controller aborted when the store's members were stopped with SIGTERM: an assertion in gRPC's retries | the audit's drills; `controller_failures: controllers_outlive_a_store…` | gRPC's retries are off; we had our own |
| After a restore from a backup, controllers showed different events for good: each kept what it had read before | the audit's drills; `controller_failures: controllers_show_one_list_of_events…` | a controller whose newest batch has left the store reads the list again |
| An agent's own death was not in its side's count of a migration's `pauses` | seen while trying the command line | the record says whether a channel was up (`DestinationChannel.AnAgentsDeathIsAPause…`) |
| During an outage the API, the CLI and the dashboard showed a silent destination's last figures as current: 68 s into a pause, "stall 238 ms, 0 blocked vCPUs" | an operator's trial; `tests/integration/test_old_figures.py` | the figures carry their age, and the stall becomes a range |
| A truncated image was not counted if its move ended before the next tick | a rare failure of `attacks: a_guest_that_truncates…` | it is counted when its guest ends |
| **The reported stall left out the blackout, and counted each fault message as a vCPU** | a check from outside, with a VM on slow storage | [the hypervisor keeps the figure](reported-stall.md); every lab run compares it with its own |
| **The dashboard showed three green tiles beside 36 hung guests, and no event was sent** | an operator's drill | [one list of concerns](one-status.md); `test_status.py` |
| **A job showed LOST 0 with 54 guests lost, and one that lost its only guest was `completed`** | the same | counts and outcome come from its guests; `test_status.py`, `jobs_test.cc` |
| **"11 s left" for five minutes, and "it will finish" after its window's end** | the same | the speed of late, and the concern `job_late`; `test_status.py` |
| **Nothing needed attention with a controller and its store member dead, or with a revocation on only one controller** | the same | heartbeats carry each controller's own concerns and its files' digests; `test_status.py` |
| A first version of judging a job by its guests failed a job for a guest that was stopped for a moment as the job ended | the simulator, 3 seeds in 30,000 | a job waits 30 s for its sick guests; `OneWaitsForAGuestThatIsSickOnlyForAMoment` |
| A first version of the rule above failed a job for a guest that was stopped for a moment as the job ended | the simulator, 3 seeds in 30,000 | a job waits 30 s for its sick guests; `OneWaitsForAGuestThatIsSickOnlyForAMoment` |
| A VM that QEMU can't save was no longer reported as unmovable, so the planner kept ordering moves that its source refused | a review of the tests' changes restored an assertion that had been dropped | the check that QEMU answers also asks what blocks a migration (`real_vms: a_vm_that_qemu_will_not_save…`) |
| **Deleting a lost guest took it out of its job's count, and the job then exited 0** | the same | the loss outlasts the guest; `Rolls.ALostGuestStillCounts…` |
| A move that only a host told of was shown as `queued` | the simulator, 2 seeds in 700,000 | only a planned move is |
| **A dead guest was shown as migrating for ever, and its job never ended.** Its move was aborted in the step that called its destination, so the leader waited for the answer to orders that it never sent | the simulator, seed 915750289 | calling a destination always sends it orders (`AGuestIsLostThoughItsMoveWasAborted…`) |

## The checks themselves were wrong
A check that has never failed may be looking at nothing, and a short run hides what a long one meets. [Mutants](../tests/mutants/README.md) test the
checks, and [replaced-checks.md](replaced-checks.md) lists those that had to change.

| what was wrong | how it was found | the fix, and its test |
| --- | --- | --- |
| ThreadSanitizer took the `clone` that starts a guest for a fork, and reported races that were not there | `sanitizers` | the same call under a name that it doesn't intercept; it then reported nothing |
| A guest that was handed over while a verifier held it recorded no stop, so its record said that it ran on two hosts. It had not | [chaos](../tests/lab/chaos/README.md), in its first minute | the agent's stop is recorded too (`Guest.RecordsAStopThatComesWhileAVerifierHoldsIt`) |
| The lab found "no leader" after half a minute of quiet | the browser's test | it no longer reuses connections that a controller has closed as idle |
| The lab looked into a host that was called safe to reboot only in rolling jobs | the mutant `safe-too-soon` passed it | it now does in evacuations too |
| In the lab, any chaos run ended after about 3.5 minutes, because the hundredth packet trap's interface had too long a name | the hour of chaos; the suite runs only a minute | a shorter name |
| The lab called promise 2 broken for a move that had only run out of time | a check from outside | such a guest's memory is unchecked, and the run fails for its job; report_test.py |
| An agent's log could show a pause before the resume that it ended, as two threads wrote the lines, and the lab took that for a reused epoch | `foul-weather` in hybrid mode, 3 runs of 6 on a busy machine | a move's lines are logged under its lock |
| On a busy machine chaos reported resumes of up to 36 s, because the lab itself held the move while earlier faults landed | the suite; then a third of the runs on overloaded machines. Each stall ended just as a fault aimed at that move landed. We had first suspected a lost log line | a held move waits 1 s at most (`fault_injector_test.py`) |
