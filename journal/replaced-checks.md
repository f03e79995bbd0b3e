# Replaced checks

When a fault test fails, we fix the system. A test that is itself wrong may be replaced only by one as strict, and someone who did not make the change
must review it. This table lists every such change, oldest first. In the last column, *mended* means that the reviewer found the new check too loose, and it was
tightened. Where a run's records had been kept, they were judged again, and the run was not repeated. The reviews in full are this file as of `1594943`.

| the check | why the old one was wrong | the new one | review |
| --- | --- | --- | --- |
| The lab's promise 3 (`6e4bd95`) | it crashed on a line without an epoch | the same rule, on lines that have one | as strict |
| Pages before `reconciled` (`01f13a7`) | faults are served during a full map, on purpose | allows them within one epoch | **mended:** an epoch given up in mid-map could be reused unnoticed, so a pause now uses one up |
| The lab's promise 1 on several machines (`049ff54`) | their clocks differ | allows the measured doubt, which is 0 on one machine; steps must still match exactly | as strict |
| Counters after a power loss from outside (`049ff54`) | nobody could have read them | excused, only in merged runs | as strict |
| A roll must patch every host (`b0f21b2`) | the design forbids rebooting a host that keeps a lost guest's image | that host must hold nothing else, and be named | as strict |
| `percent_of_migrations` (`c3c703c`) | 1% hit about 15% | takes paths until the share is hit | lighter, but as the format says; the heavier form had passed. Figures from before and after can't be compared |
| The fault `slow` (`78889c9`) | it could block a link for good | a new queue, with the same rate and limit | as strict |
| A kept image is never served again (`2807bff`) | the design changed | the receiver of the commit may reopen it | as strict: no property was dropped, and the mutant is still caught |
| The late frame (`2f91694`) | it was not always stale | waits for the destination's pause | stricter |
| The emptied store (`32297ba`) | a rack's job stayed open for 60 s by design | names hosts, with the same limit, and adds old disks | as strict; the rack has its own test |
| A hang that its channel outlives (`a6ff4da`) | it needs no new epoch: pages flowed after 0.47 s, and the check said 11.4 s | timed to the next page | **mended** (`951ecaa`): one late page passed for a resume. The channel must deliver 3 s later too |
| Chaos's workload (`0d13e4e`) | a bounded history that was still filling looked like a leak, and one cell emptied | a tenth of the history; six hosts are spared, not four; at most half a cell is evacuated at once | as strict for leaks. Growth up to the default bounds is no longer exercised, and the last two changes had not been declared |
| Rejected frames are counted | frames could wake after the lab's last reading of an agent | each reading must cover every frame logged before it | stricter, but for frames after the last reading |
| A resume inside a reset | it took the new epoch for the one that was hit | an epoch that shows while a fault lands is new if it delivers 3 s later | **mended** (`951ecaa`): an epoch that slept through a hang counted as spared |
| The audit: "safe to reboot" | it took a word on the old boot for one on the new, and dated a boot by a slow request | holds each word to its own boot, dated by the answer | as strict |
| The audit: the fence | it took a pause for the fence, but installs under way may end | fences at the first sign of a later epoch | as strict |
| The audit: the cause of a loss | a killed process was still listed just after SIGKILL | allows a second for dying | **mended** (`951ecaa`): it also excused a process that began after the fault |
| The audit: a lost guest is never `creating` or `failed` | the store had gone back to its creation | allowed after a lost store only | as strict |
| The simulator: a start and its end are separate steps | one step may start, finish and complete | makes all the demands of a start of that step | as strict |
| The simulator: no abort after a start | a second control block may abort | excuses that block | **mended** (`951ecaa`): it excused every destination |
| The simulator: the last job ends | its leader fell before confirming it | submits it again | as strict |
| The simulator: a move is told from its retry | after a rollback the API could not | excuses that case | **mended** (`951ecaa`): it also excused later moves. The bug was later fixed |
| The lab looks into hosts called safe (`bf42182`) | it looked only in rolls | in evacuations too | stricter |
| `paused-300` (`9e23bde`) | 17 moves ended before the cut, so it never paused 300 | each move is capped at 100 Mbit/s, and 304 pause | as strict for its purpose; it says nothing of an uncapped storm |
| The audit: when "safe to reboot" ends (`df00ce4`) | it lasted until the lab had noted the power's return, 0.6 s into the new boot | ends when the lab begins to restore power | as strict |
| A resume | a crawl passed for one | `crawl.py` demands a share of the link | stricter; it misses a crawl of under 10 s |
| `old-store-new-boot` | it cut the power of both ends, so the guest was rightly lost | two hosts, and only the source loses power | none recorded |
| The audit: `outcomes_are_true` | a store restored to mid-move could not know of a completed move whose guest was since deleted | excuses only that, and a loss between a false `declare-dead` and the true end, which it now demands | none recorded |
| The drills, after a restore | they waited for what the restore had rightly undone, or for `dead` where a new leader says `unreachable` | the operators accept the first; a quarantined host must still never gain or lose a guest | **mended** twice: the age of the list of processes, and when a quarantined host may drop an image |
| Four `AfterAmnesia` tests | their timers are gone | every memory is wiped, and no loss may come in 1,200 s | stricter |
| The simulator's excuse for a false declaration (`7d6057e`, `5137dea`) | it excused every guest of the run | only guests with an image or a refusal on that host | **mended** (`28294ec`): it also excused guests that came later, which hid a real loss in seed 30029978. Two small excuses remain that no seed of 220,000 needed |
| The lab gives its controllers a hosts file | it was not wrong | | **mended:** nothing on real processes ran without one any more |
| The simulator's "back in service" | it believed a leader that had not stored the uncordon | each host must really have lifted its cordon | stricter |
| `false_losses`: the retraction's event | events come in batches, 150 ms apart | waits for a later event, then demands exactly one | as strict |
| `the_audit_trail_is_whole` | a crash may lose the last moment's events, as documented | allowed if that controller died within a second, and its log has the entry | as strict as the promise |
| `safe_to_reboot_is_true_and_latched`, `completed_means_done` | they trusted a list of processes for a moment that it did not cover | they also use each guest's time of birth | as strict |
| `ARetractionReopensAMove…` | its set-up relied on a bug | declares the host dead to the new leader | as strict: it fails without `dcd35e2` or `9c17d67` |
| The simulator: no excuse for any newcomer | no leader can call back an order to create (seeds 40013040 and 40094493) | excuses a guest that was asked for before the false declaration | as strict as the promise; seed 30029978 still fails on the old code |
| `safe_to_reboot_is_true_and_latched`, for a boot that has ended | it demanded an empty host when the answer arrived, and any answer may be delayed | demands it as of the request | as strict as the promise, which is about the boot that the answer names |
| The agents' audit | it took two guests of one name for one guest started twice | groups processes by guest | as strict |
| A draft of `an_agent_hands_no_guest_to_a_revoked_key` | the leader aborted first, so it never reached the agent's rule | freezes the controller after the same 3 s | as strict |
| A verdict destroys a split guest (`endings`, `TheEnd`) | it demanded [the fault](completion-proof.md) | the same report of the loss, and the guest is kept until it is deleted | stricter |
| The fixture `small_fleet` | a cell could change leaders in mid-test (inferred: the logs were gone) | waits until each cell has its own leader | as strict |
| `Guest.FaultsOnEveryPartOfAHugePage`: waits | a vCPU really waits while its huge page is remapped | counts before the remapping, with the same limits | as strict; nothing limits the later waits |
| The pacer's tests (`2dd0f07`) | they were not wrong | a new model of a queue eased four checks and dropped one, **without review** | **mended:** all five came back with their own limits and seeds, and one at once failed two drafts of [the next pacer](congestion.md) |
| Probes, in the wiretap and the simulator | a probe was taken for a hello, and a simulated lane was silent in mid-frame | both behave as real lanes do; no assertion changed | as strict |
| `a_hung_stream_delivers_its_pages_late` | it relied on heartbeats piling up for 1.5 s | two forms, which look for stale frames at each end | stricter |
| The simulator's first liar | it knew every guest's id, which no stranger can | knows the ids of guests that the leader has seen run | **mended:** the checker also skipped real guests' events that named a made-up move |
| A draft of the fallback test | it waited for a line that is logged only after a gap | ten more pages within 10 s | stricter |
| A crawl's fair share | it had no case of cross traffic | counts cross flows | the same where there are none |
| A failed patch ends its roll | it now halts it, on purpose | the same reason, and no other host goes down in 300 s | stricter |
| The audit's patching drill | it waited for a failed job to end | retries the host and resumes, as the runbook says | as strict |
| Chaos deletes a guest by name | a late `DELETE` destroyed a later guest of that name | deletes by id | **mended:** that only avoided the fault, so the API now demands the id |
| `AHugeMappingGetsDirtyOnePageAtATime` | not shown: it was deleted without a note | a real VM's huge mappings must be split while writes are tracked | it no longer counts dirty pages; no promise rests on that |
| Drafts of `a_refusal_in_one_cell`, `a_host_cannot_invent_guests` and `a_host_that_claims_to_know_a_later_leader` | they expected the wrong canary, added a total to its parts, and waited for orders that a liar rightly never gets | the same assertions, of the right things | as strict |
| `jitter_varies_the_delay` | TCP's ACKs drew delays too | times datagrams, with the same count, seed and limits | as strict |
| A draft of `real_vms: full_storage` | it waited for a boot that a full disk may prevent | waits for the creation, and demands the error's text | stricter |
| The lab: a lost guest has recorded a stop | an orphan's blocked vCPU never finished its `Stop` | excused under three conditions; the excuse went when [`Halt`](halting-orphans.md) came | as strict, and now as it was |
| `a_cordon_and_its_reason_outlast_a_reboot` | an empty cordoned host rightly becomes `safe_to_reboot` | allows either, and checks the reason both times | as strict |
| `OneCanaryIsPatchedLoadedAndSoaked…` | the host that fed the canary left the design | expects no second host | none recorded |
| The simulator's last job | it took a host between two reboots for one that would stay off | waits for the patch command to end | as strict |
| A frozen or killed source, and a missing socket | they demanded losses that have been cured | each demands completion, and the loss keeps a test of its own | stricter |
| `cells-no-probe`, `deaths-in-recovery` and the lab's `losses.py` | killing a source's guest no longer loses it | its agent crashes too | as strict |
| The kernel's evidence of a resume | an earlier guest of the same name could confirm it | goes by process | stricter |
| `a_host_that_claims_to_know_a_later_leader` | it demanded that a liar end one term | it ends none, in four forms | stricter |
| The audit's excuse for an abandoned copy | a copy from an earlier, aborted move excused any later loss | only the copy that the latest commit chose | none recorded; it only removes an excuse |
| The simulator: no canary passes empty | it counted guests created after the decision | looks in the poll that decides | as strict |
| `RationedWindow` | its code is gone | `AnswerQueueTest`, with the same order and the same 4 s | as strict |
| A draft of `storm-thin-wide` | it demanded 40 pauses from a 4 s reboot, which nothing promises | a 7 s reboot, with the same expectations | as strict; the 4 s form passes without that demand |
| `rolls: rules_and_the_commands_around_moves` | it read the agents' logs before they were written | waits for the fourth line | as strict |
| A draft of the test of a frozen orphan | its rig answered from a child process, which a new agent does not wake | uses a real VM | stricter |
| `Guest.FaultsOnEveryPartOfAHugePage`: repeats | the kernel may report a fault twice (not proven to be the cause) | serves repeats; every page must still fault | as strict for its purpose |
| The drills' `what_is_promised_comes` | a restored backup brought a cordon back, so the refusal was true | the operator lifts it once, as the runbook now says | as strict |
| The simulator: an image outlives its process (`cdcadf5`) | it took the image for gone, and failed a true retraction | a false declaration counts for that image too | as strict |
| The liar forgets a deleted guest's id at once (`cdcadf5`) | it knew more than the simulator's page said | forgets at once | the liar that the page described, but weaker than before |
| The destination of an aborted move no longer lies about that guest | not shown | that lie was left out | **not as strict** as the campaign before it |
| A draft of the test of a verification after a move | its false report really lost the guest | delays the destination's report | as strict; it fails without the fix |
| The lab's sampler | it could look away for 13 s, which failed 40 resumes (shown by a replay) | a process of its own; the checker is unchanged | as strict |
| `ASlowFlowGivesACrowdTimeToYieldBeforeItCompetes` (`da4a1d6`) | not shown: the pacer was changed to be patient only on a crowded host | the test's host got nine migrations, and the old form failed from then on | **none at the time.** It changed a workload to fit the code, and a check from outside found it. The test now runs both forms, and [the new pacer](rate-controller.md) passes both. Reviewed since: the change was not justified, and with both forms the test is stricter than either was |
| `endings: the_sources_guest_and_then_its_agent_die…` (`1aef6d8`) | it demanded the loss of a guest that can now be saved | `images: the_sources_guest_and_agent_both_die…` demands that it is saved. The old test's demands stay, for an image whose files are removed too | stricter |
| `attacks: a_drain_that_met_a_full_disk…` (`1aef6d8`) | it demanded that a host with a full run folder ignores a drain | the same demands, with a read-only folder. `images: a_host_whose_run_folder_is_full…` demands that a full one obeys | as strict, and the full folder has a stricter test |
| The simulator's killed source (`1aef6d8`) | it excused a loss whenever a handed-over guest's process and its agent had both died, or the process died before the guest started elsewhere | only a power loss excuses it, or a refusal that gives back a guest whose process is dead | stricter; a new mutant shows it |
| A job that lost guests must be `completed`: the lab's `conduct._job` and `chaos._jobs`, `cell_test`, `AHaltOutlastsItsLeader…` and the test of firmware that kills guests (`119a3d0`) | such a job now fails, since "completed" with a dead guest was a false answer | it must be `failed` if it lost a guest, with none waiting, none sick and no failed host; otherwise `completed` | stricter, though chaos does not object to `completed` with a loss |
| A halted job's state is `paused` (the rolls' rig, the audit, the simulator's conduct) (`eaaa072`) | it is now `halted` to every client | the same checks, on that name | as strict |
| The suite's runs of `drain-rack`, and of `main-job` in pure post-copy (`6a8037f`) | not wrong, but duplicates, dropped to make time for both modes: the demo has the first's faults, and `linux-roll` is the second at a smaller size | every other scenario with faults in both modes, `main-job` in hybrid mode, and `storm-300-fallback`; `./dev bench` still runs the two | **mended:** both are back in the suite |
| `roll_policy_test`, and the tests of bars and of `max_failed_moves` in `rolls_test` and `test_rolls` (`1415558`) | their mechanisms are gone | `rolls_test` checks widening, holds and halts on a whole cell. A host on which a guest dies gets no more; one that refuses guests fails if it is patched, and does not stop an evacuation; failing moves make a job stuck, and patch nothing | **mended** (`53c050b`): two rules that remain had lost their tests. A canary is not blamed for one or two guests, and soaks afresh after it was unwell |
| `AnotherCellsHaltIsHeededOnce`, and the tests in `test_rolls` and `test_bad_patches` that wait for a halt's event in each cell, or for one cell's end (`1415558`) | a halt in one cell now holds the others, and no part ends before all are through | both cells must announce the hold; a loss in a cell whose hosts are all patched must halt the roll. Tests of several cells now give `max_hosts_down`, which used to be unlimited | as strict |
| `test_firmware_that_hangs_guests_does_not_pass_its_canary` (`026f1c1`) | a hung guest now holds the roll, and halts it only at the deadline | the same demands, with a deadline longer than the soak | as strict: the soak would still end before the deadline |
| Rolls with no limits, in `cell_test`, `AGuestThatTheCanaryRefusedOnce…`, the simulator's operator and the lab (`1415558`) | an absent limit was none, and the one tolerance is now 0 | they give `max_failed_hosts: -1`. The simulator's guarded rolls draw 0 or 1 where they drew `max_failed_moves` | as strict: -1 is what no limit was |
| The simulator's "only a canary is patched" and "passed empty, though guests were waiting" (`15c526d`) | they knew one kind of hardware: a proven kind may go on while another is tried, and one may pass empty long before the other passes | the first skips a host whose kind is not on trial; the second is judged when the job first says that it soaked empty | **mended** (`53c050b`): the first believed the leader about which kinds are on trial. A kind must now have passed. With one kind, both are as they were |
| The simulator's "cheap resume" (`15c526d`) | a refused, older move of the guest that reconciled in a higher epoch took away the present move's right to a full map | only the present move's reconciliation does | as strict: the old one blamed a rightful full map |
| A draft of the simulator's "bad patch" (`15c526d`) | it blamed the leader when a host lost its disk between the order to patch it and the command's start, and the store then went back | that loss excuses, as a later one did | sound: it excuses only a host whose mark and whose record are both lost |
| A draft of the scenario `bad-firmware` (`1add984`) | it wanted a halt within 180 s, but left the roll its default patience of 300 s, which the roll spent rightly held | the lab gives such a roll a deadline of 15 s beyond its patch | sound: the limit of 180 s stands, and harm may still spread for only 5 s |
| The audit's `patches_are_safe_and_come_once` (`3579b6c`) | it forbade a second run after any successful one, but a run whose end no leader saw must now be repeated | a second run is allowed only if the cell's leader changed after the first began, and the API had not shown the host as patched | as strict wherever one leader saw the run |
| The tests of running without a hosts file: two in `resync_test`, half of `forgotten_host`, the audit's `--no-hosts-file`, three seeds in ten (`e0beb23`) | the file is now required | the same scenes with the file. An operator ends a resync by a declaration, not by a deletion. The rack's job waits for its listed host, and has 60 s less to end | as strict; two are stricter |
| The tests of disputes, in `lies_test` and `VerdictsOnALie` (`c82b75b`) | they demanded that the leader pick the true host by itself | the same lies must give `conflict` with both claims, no invented move, no loss, and the truth once settled. Three that needed a liar to win first became one in which it can't | **mended** (`53c050b`): a liar that withdraws, with no record, had lost its test. **Not as strict** in one respect, by design: a liar can have a lost guest shown as `conflict`, though never as running |
| The simulator, with a liar (`cc1f29a`) | `conflict` did not exist | it is accepted only for a guest that a host lied about, and the operator settles it. The destination of an aborted move lies again, as before `cdcadf5`. Three intruders in ten are insiders, who tell lies that were left out before; the API's events about the guests that they can mislead it on are not checked, and those guests count against no budget (seed 703056431 of a draft) | as strict for seven intruders in ten, who also tell more lies. Only the new insiders are excused |
| The simulator's calm (`d7845a3`) | the last job could pick a made-up guest that was about to vanish, and a job that loses a guest now fails (seed 5254) | the calm also demands that every made-up guest is shown as lost | stricter |
| `AnInterruptedDeletionLeavesALostGuestLost`; the stray image in `AStrangerCannotKeepADeletedGuestListed` (`c82b75b`) | a remembered deletion now goes on, and frees only images that can't run | the guest is never shown alive, and is gone with its image in the same 5 s; the stray image is a kept one | as strict, but a stray image that says that it runs is no longer destroyed, which is the safer rule |
| Chaos, with its intruder (`2a6caec`) | a conflict would wait for ever | a client settles it, and one between honest hosts fails the run | as strict |
| Drafts of `ACreationHasNotFailed…`, `ForgottenOrphan` and the conflict's test on processes (`c82b75b`, `ffb14bb`) | the scenes were not set: no order was repeated, the host was in service and so gave no reason, and the leader knew enough to refuse the lie | a stale report prompts the repeat; the host is cordoned; the lie goes to a new leader. The demands are unchanged | sound as committed; the drafts were not kept |
| `incidents.test.ts`, the browser test's three tiles, the tests of nine alert rules, and the CLI's "LOST: db" (`a005685`) | they tested the clients' own judgements, which are deleted | `outages_test.cc` and `words_test.cc` (grouping, order, no page for a switch's reboot, the runbook's sections); the browser and Prometheus tests follow the same story through the list | **mended** (`53c050b`): nothing demanded that a lasting silence, a dead controller, a leaderless cell or a quarantine raises an alert |
| `test_identity.py` expected one concern (`a005685`) | a quarantined host is now in the list too | it demands both, with their subjects | stricter |
| Drafts of `PausesBehindOneSwitchAreOneConcern` and of `test_status.py`'s event checks (`591abcd`) | the model's source never reports a pause; the events were asked for with a parameter that the API refuses, and without waiting for the watch's next second | the source reports it, as a real one does; the same events are demanded within 20 s | sound: the demands are the same |
| The simulator's "begun though its job is paused" (`bf9fc82`) | it went by events alone, and a resume's event can die with its leader | a new leader's stored jobs correct the list | as strict: a job that is stored as paused is still held to it |
| The simulator's faults (`c8c5ffb`) | the rare path "refused for want of room" came about once in 20,000 seeds, so a run that missed it failed by chance | a further fault starts a guest behind the leader's back; the path is still demanded | as strict |
| The lab's killed source (`8e8ba54`) | it excused the loss of any guest whose source's process and agent had both died | it does so only for a sparse image | stricter |
| The forecast's checks of `exact`, `resume_s` and `reconcile_bytes` (`5d15e0d`) | they tested the forecast's copy of the protocol, which is gone | the same cuts must still give a pause and the same stall. `recovery` checks a real resume's time and bytes | as strict for what remains; the stall is now held to a fixed number |
| Three of `forecast_test`'s inventories, and `small.json` (`6dbd92d`) | they relied on a roll having no canary and no ceiling by default | the three say so, and expect the same numbers. `small.json` allows two hosts down and three hours, and must still need one spare. A new test covers the defaults | as strict |
| `agent_options`: a number out of range (`96e4fa3`) | its flag, `--silence-limit-ms`, is gone | the same mistake with `--cpu-budget` | as strict |
| `real_vms: a_frame_that_reaches_the_stopped_vm…`, `adoption_of_qemu`, and the tests of `ferry vm console` and of the machine description (the switch to libvirt, `61da680`) | their mechanisms are deleted | every move still demands that a client's connection lasts; `linux_fleet: a_running_domain_comes_under_ferry…`; `Machine.*`, `Policy.*` and the `machine` fuzzer, on XML | **mended** (`53c050b`): the fuzzer allowed any path that ends in `random` or `_VARS.fd`. **Not as strict** for a frame that arrives during the stop, which is now [lost](../docs/guides/hypervisor.md) |
| `real_vm_hosts`: a replaced disk is refused by the destination; a bridge that is made anew is joined; QEMU has Landlock, and its end names the signal; `/dev/net/tun` (the same) | the source now notices the disk first; taps and confinement are libvirt's, and QEMU is its child | both sides' refusals, with the VM never stopped; that move is aborted, and the next completes; QEMU has `-sandbox`, another user and no capabilities; a missing libvirtd is named | **mended** (`53c050b`): `-sandbox off` would have passed. The kernel must show the filter, and the host's key must be closed to QEMU's user. **Not as strict** for Landlock, whose successors, AppArmor and SELinux, have no test; nor for the new bridge, which now costs a retry |
| `real_vms: huge_mappings_get_dirty…` wanted no huge mapping at half of a pre-copy (the same) | pages are now protected only just ahead of the copying | the same demand, at the handover | as strict |
| Chaos' leftovers on an idle host (the same) | a host of real VMs has a libvirtd, and keeps the definitions of domains that have left | those two are excused, by process id and by path | as strict |
| `libvirt: a_split_vm_outlives…` and `a_suspended_vm…`, before they were committed (`61da680`) | one moved a VM to a host whose agent had not yet seen libvirtd return; the other read the log before its line had come | each waits for that | sound as committed; the drafts were not kept |
| The simulator: an orphan goes with no operator, even after a restore and with its source only declared dead (seed 710435042) (`ffb14bb`) | no leader can meet that and also keep a liar from having the same orphan discarded (seeds 703031866, 703038667): [the reports are alike](conflict.md) | **not as strict:** if the store went back or an insider lied, the operator confirms in the calm where a guest with an orphan runs. The orphan must then go | **mended** (`53c050b`): the operator helped every orphan after a restore, even if its source was alive or seen to be off. It remains **not as strict** for a source that is only declared dead |
| A draft of the simulator's "bad patch", again (`8d11f8a`) | an order to patch that was decided before the sign is handed out only once the store has it, perhaps after | such a host is excused once; the start of its command is still judged | sound: no command may start after the sign |
| `linux_fleet: on_an_old_kernel…`, before it was committed (`cfce387`) | its second move could go back to the first host, whose pretended old kernel refuses every userfaultfd, as no real one does | each move names its destination; the demands are the same | sound as committed; the draft was not kept |
| `Precopy.AGuestThatOutwritesTheLink…` drove syncs by a timer, and `Puller.TwoVcpus…` checked the agent's own sum of waits (`36bef6d`, `79920c7`) | both mechanisms are gone: syncs follow the fetches, and the hypervisor measures waits | the same three cases driven by fetches, and one more; `StallLog`'s tests, and the lab's check of the reported stall | as strict |
| The lab's promise 2 was broken by any guest that could not be replayed (`79920c7`) | a move that ran out of time has broken no promise | such a run still fails, for its job; a replay that differs still breaks the promise | as strict: the run fails all the same, in chaos too |
| `test_a_halted_job_has_one_name` (`5a04fff`) | it read the events at once, though they reach the store up to 150 ms later (1 run in 6 failed); and its window began before its guests were created | it waits for a second event of any state, then demands the same words; the window is set once the job runs | as strict |
| `./dev debian soak` wanted the VM `running` at the instant that a fault ended (`32257b4`) | an agent that has been down for 3 s has yet to report then, and `unknown` is the true answer. Seed 2 stopped there, at its third move | `unknown` may last 10 s; then the same demands | as strict |
| `real_vm_hosts: no_file_outside…` (`32257b4`) | its own `qemu-img` raced with the end of the QEMU that had just been refused, for a file's lock | it first waits for that QEMU to end | as strict |
| The tests of `ferry init --host`, and `the_steps_of_a_rotation_cannot_be_skipped` (`0654d73`) | that flag is gone, and a rotation now asks a fleet, which that test lacks | the same demands, of `keys request`, `keys sign` and `init --store`; the order of steps must hold even with `--force` | as strict |
| The refused upgrade starts from 0.1 (`fd5cf86`) | the release before this one is 0.2 | the same demands, from 0.2 | as strict |
| Drafts of `a_fleet_is_upgraded_in_mid_job…` and `hosts_are_cordoned_and_uncordoned…` (`fd5cf86`) | they sent malformed requests to the API, and so never saw an answer | the same assertions and limits, with valid requests | sound as committed; the drafts were not kept. Until 0.4, the upgrade has only one version to run |
| The pacer's tests fed it a stopwatch's quickest round trip, and `OneImpossiblyQuickRoundTrip…` spoilt one (`b4464fc`) | the stopwatch is deleted, with its own tests | the same workloads and limits, on TCP's average alone; that test spoils the average | no limit has changed, and that test still fails if the pacer remembers the spoilt sample. **Mended** (`53c050b`): the queue in `DoesNotStarveBehindAQueueThatDips…` no longer dipped |
| `real_vms: a_vm_that_qemu_will_not_save…` (`61da680`) | it was not wrong, and the change was not declared | it no longer demanded that the host reports the VM as unmovable | **mended** (`8b9e46b`): restored, it failed, and Ferry was fixed |
| `Decisions.EachRowDecidesItsOwnCase` (`c82b75b`), not declared | the table lost its rows for endings, suspicions and reboots, which tests of whole cells and mutants cover | a list of cases, which need not reach every row | **mended** (`53c050b`): each row must decide a case |
| The simulator's mix (`ba5e540`, `cc1f29a`), not declared | not wrong | one seed in ten has bad firmware, and so fewer other faults | the same checks, on a tenth fewer seeds of the old kind |
| The lab's operator resumes a job that a restore has paused (`1415558`), not declared | such a job now waits for an operator, by design | the job must then end as before | as strict |
| A reviewer's draft of `OneImpossiblyQuickRoundTrip…` spoilt TCP's own least round trip too | no pacer has claimed to survive that. It kept a queue of 11.6 ms where 3 is the limit, and 14.3 ms at `1594943` | the committed test is unchanged, and the draft was dropped | a known limit: the pacer never forgets a least round trip, so it takes a path that has grown longer for other traffic |
| The chaos runs' "every job ends" (seed 3, `e4c7513`) | a `pause` that timed out behind a cut arrived after its retry and the `resume`, as the API allows, and the client left the job paused | a client whose `pause` timed out resumes again; no other does | as strict: a job that pauses for any other client still fails the run |
| `paging_test` (`334e904`), not declared | its mechanism is gone | `api: every_controller_gives_the_same_pages` pages through two cells | as strict |
| `Rolls.AGuestThatWasSickBeforehandIsNoHostsFault` (`38dc37d`) | its host had the patch before its guest hung, so it demanded that a roll ignore a guest that hangs on the patch | the same assertions, with a guest that hangs before its host has the level; the old order must now hold the roll | as strict, and the old order has a test of its own |
| `Passes.GoOnThroughAPause…` as first written (`125c60a`, replaced in `67cfbee`) looked for `another_pass` in the transcript | a transcript names messages and not log events, so it could never match | it looks for the message `again` | as strict |
| `Rolls.AHostThatClaimsAGuestInMidPatch…` (`1ebd4fa`), not declared | not shown | its fleet has a patch command | **mended:** the first form failed, so the test runs both. A host that reports a guest in the patch that this leader ordered now fails, and stays closed |
| Chaos's check for leaked descriptors | an agent holds five for each guest, so a host that ended with 19 guests was taken for a leak | the same limit, on the descriptors that its guests don't account for | as strict: idle agents differ by exactly five for each guest, and a host that loses guests no longer hides a leak. **Mended** (`fcaf5022`): its new key crashed the checker once a guest's name had been reused |
| The audit's tampering `a_guest_waits_for_no_reason` | the wait that it planted could overlap a fault that healed after the last call, and then had a reason | it is planted after the last heal, and is as long | as strict: the checker and the 10.1 s are unchanged |
| Chaos's faults that wait for a phase | the lab held the move until its whole backlog of faults had landed, up to 18 s on a busy machine, and counted that against Ferry | the same faults, limit and checker. Such a fault goes ahead of the backlog; if its turn has not come in 1 s, the move is released and the fault waits for the next one in that phase | as strict: every fault still lands, and the limit now counts Ferry's time and at most 1 s of the lab's wait |
| Chaos's leftovers took the file `closed` for a leak | by design a host boots closed from an old disk, and a new leader lifts no cordon from a stored record | the client uncordons a host that it finds closed at the end, and the file must then go. The run fails unless that host had an old disk, or its cell a new leader since its last uncordon | as strict about leaks. It allows an uncordon to be undone by those two faults, which errs on the safe side but is a limit of Ferry |
| The tests of whole fleets, run beside the scenarios | they are timed, and the scenarios [starved their guests](test-time.md#the-third-round), whether those moved or not | the same tests, limits and seeds, in a stage of their own as in version 0.2 | as strict. The overload is shown for one of the two slow guests, and inferred for the other and for a 503 |
| The simulator's "passed empty, though guests were waiting" (`76beabc4`) | it looked when a job first said that it rested on an empty host. That can be long after the soak: when another host fails, or a new leader loads the job. In all 18 seeds no guest waited as the soak ended | every host's empty soak is judged in the input that ends it, and a guest that is moving counts as waiting. A job may say that it soaked empty only if one of its hosts did. With three bugs planted in turn, it failed 210, 81 and 947 of 5,000 seeds, which include all the old one's 137, 70 and 325 | **mended:** stricter about each soak, but blind to a real bug that four of those seeds showed: an empty soak still counted as proof once a retried host had guests to move. That is fixed, and `AnEmptySoakProvesNothingOnceARetryHasGuestsToMove` fails without the fix |
| `DestinationTurns.AnOrderToWaitThatIsNeverLiftedLapses` | it tested the lapse of an order to wait, which covered for frames that the source's threads could swap. The lapse is deleted with its cause | `Reactor.ItIsNobodysTurnWhileAPostedTaskHasYetToBegin` tests the rule that keeps frames in order | its mechanism is gone, but **not as strict:** the new test checks the reactor, and not that `Migration::plan_on` asks it. Forgetting to would stall a pre-copy, and cost no guest |
| `attacks: a_guest_that_scribbles…`: a sparse guest's image and control block can't be truncated (`2bc4a154`) | they were sealed memfds, and are now named files, like a dense guest's | the page log must still be sealed, and `a_guest_that_truncates_its_image_harms_only_itself` runs on sparse images too. Nothing replaces the control block's seal: a guest has that file read-only, and its sandbox can neither open nor resize one | as strict for the image; **not as strict** for the control block. Truncating that kills the agent, as it always did with a dense guest. It takes an escape from the sandbox, and [is a stated limit](../docs/internals/promises.md#attacks). `a_scribbled_control_block…` now demands that the next agent survives it and ends another guest's move |
| `slow_host: an_empty_guest_leaves_a_full_tmpfs` (`2bc4a154`) | it created its guest on a full tmpfs, which worked only by falling back to a memfd | 2 MiB are free for the control block, and the tmpfs is filled again before the move. The image still has holes that can't be filled | as strict for the move, and the control block is now on the full tmpfs too. Creation on a full tmpfs is no longer promised |
| The lab excused the loss of a sparse guest whose source lost both of its processes (`2bc4a154`) | that no longer loses it | no such loss is excused | stricter |
| `Policy.OnlyTheHostSaysHowQemuIsConfined`: no `<seclabel>` is left (`c18394c7`) | Ferry now adds one, for files' owners | that one alone is left. The test of an installed Ferry now runs with libvirt's default `dynamic_ownership`, and still demands that QEMU is not root | as strict: a label that the domain brought would still show |
| The audit's `safe_to_reboot_is_true_and_latched` (`104e8e34`) | it dated a boot by its first sighting in the API. A boot that was first seen after the power-off that ended it seemed never to end, so it was blamed for the next boot's guests | the same rule and limits. A boot is dated by the agent's `up` line, which now names its incarnation | as strict |
| `Lies.ASecondClaimIsAConflict` (`3eb05df7`) | it demanded that a host which lost a settlement can't be named again, so a wrong settlement could not be corrected | that host is refused once it no longer claims the guest. A host that never claimed it is refused as before | as strict for the new rule; only an admin can settle |
| The lab failed a run if any guest failed to boot | a new leader creates no guest from a stored record, and tells its client to ask again | it asks again, aloud, but only for that reason and only if a cell's term has changed; any other failure still ends the run | as strict as the promise. A change of leader that no fault explains no longer fails a run's set-up, and is only printed |
| `APatchThatHangsAGuestOnceOnEveryHostHaltsTheRoll` allowed three hosts | the rule is now stricter | it allows two, and counts the flashed hosts too | stricter |
| `cli: a_roll_waits_for_the_operator`, `controller_failures: a_patch_command_that_outlives…` and `Forecast.EveryCellWaitsForTheCanarysSoak` | they expected a roll to end without soaking its last host, which was the bug | the first two ask for a soak of 1 s in place of the default ten minutes, with the same limits; the forecast expects two more soaks | as strict. The two soaks are the second cell's last host, and the first cell's canary, which used to end its part unsoaked |
| The audit's excuse for a patch that runs again (`4dc63076`) | it looked for an election after the command had noted its own time, which a frozen command does only after that election. With a command slowed on purpose, a real record came within 0.4 s of failing so | the same rule and limits, from the controller's `patch_started` line | as strict: the window grows only by the time that the command took to start |
| The audit's tampering `a_live_guest_is_called_lost` (`dd11c5d8`) | by reading: it could pick a guest whose deletion had gone unanswered, and that excuses a loss | it picks among the other guests; the checker is unchanged | as strict |
| `Planner.TheHostThatDecidesTheFinishNeverWaitsForTheUplink` | [its rule was removed](planner.md), as it shortened no job by much | none; `TheLongestBacklogPreparesItsNextWhileItSends` keeps the longest backlog from waiting, and `drain-rack` still runs | its rule is gone, and no promise rested on it |
| The audit's reboots of safe hosts (`f2d780f9`) | nobody waited for the last ones, so a record could end with a fault that never healed, which excused the wait that `a_guest_waits_for_no_reason` plants | the same reboots, tampering and checker; the run waits for the power to return | stricter: an error in a reboot now fails the run too |
| The audit's excuse for a patch after a restore (`ba8768b3`) | a host that a backup calls failed is patched again, by design. The check allowed that only while the restore lasted, and a crash of the agent delayed it by 5 s more | as before, and it also allows one more run for a host that the API showed as failed after the restore | as strict as the promise: it takes a restore and a failure of that host, both since its last run |
| `APatchThatLeavesItsCanaryUnfitForEveryGuestHaltsTheRoll` took seven eighths of the memory | a new rule now fails that host sooner, for another reason | it takes 7%, from a host that a large guest just fits; the old case is in `APatchThatHidesMuchMemory…` | as strict: both rules have a test |
| Changes since `7f7d3a8a` that had no row | none was wrong | the fuzzer of bodies covers two more commands; three tests of images and attacks cover more cases; `ControlPlane`'s agents keep their guests in `/dev/shm`; a passing test's files are removed; the mutant `dead-for-ever` follows its code | as strict: no limit, time, seed or assertion was eased, and no test is skipped |
| `PacerRate.AFlowAtTheLowestRateClimbsThough…` as first drafted asked for 1 MB/s | that figure belonged to a draft that kept 8 KiB queued, which an older test refused | 500 kB/s, which is still over the 312 kB/s that the lab asks of storm-thin-wide's moves. The old pacer reaches 142 kB/s | **not as strict** as the draft: its limit was halved to fit the code. No promise rested on the first figure, and the test still fails the old pacer by a wide margin |
| `link_faults: a_hung_stream_delivers_its_frames_late` wanted the first stale frame to be of epoch 1 | on two cores the move came back on small segments and then changed to full ones, so frames of epoch 2 were rightly rejected first | it waits for a rejected frame of epoch 1, the hung one | as strict: every stale frame is logged, so one of the hung epoch must still be rejected, and nothing promises their order |
| The eight scenarios with 16 GiB of data or more ran beside others | each takes every core, in the kernel, [for about 16 s at a time](test-time.md#scenarios-that-starve-their-neighbours) | the same scenarios, limits and seeds; each of those has the machine to itself | as strict in what is judged, but **lighter**: the others lose a load that none of them declared. In the failing run the lab's own sampler stood still for 5 s at a time while `storm-giants` and `storm-thin-resets` crawled; which neighbour did that is inferred from a later run. `stale-streams` is not excused by this, as its sampler lost a second at most while it crawled: that one is for `a1f2a7ad` to fix. The eight are runs, of six scenarios |
| The lab ended a run if `ferry-store recover` was refused | the store may recover by itself just after the lab has looked, and the refusal is then right | it goes on after that one refusal, and fails on any other | as strict: the records show two members voting 1.1 s after the lab had decided. It allows that refusal any number of times, within the run's timeout. The run still records `begun_anew`, which excuses a forgotten job, but with an odd number of members `majority_lost` has done so already |
| The lab's Linux booted with its check of the timer | one guest of twelve once never booted, and that check is known to panic on a starved emulator. Its console was not kept, so this is a guess | `no_timer_check`, as under KVM; a failed boot now shows its console | as strict: the check runs only at boot, before any move, and the wait is still 300 s. That the old one was wrong is **not shown**: the records say only that Ferry had the guest running. If a boot fails again, the cause was another |
| Changes since `057882d1` that had no row | none was wrong | `APatchThatHangsAGuestOnceOnEveryHostHaltsTheRoll` expects the reason's new words; scenarios are no longer ordered by memory first, as the largest now lead by their cores; the pacer has one more test | as strict: the roll must still halt at two hosts, and no scenario is dropped. No test pins the new rule of exactly half of the hosts |
| Small scenarios ran beside those of over 4.5 GiB | [two failed during measured bursts](test-time.md#scenarios-that-starve-their-neighbours) in which their neighbours took every core | the same scenarios, limits and seeds, after the large ones have ended, and started 2 s apart for each GiB | as strict in what is judged, but **lighter**: the small ones lose a load that none of them declared. Both pauses of `busy-network`, and 7 of the 10 s that `storm-thinnest` had after its heal, fell in bursts with about 90% of all cores in the kernel. Which neighbours caused them is inferred from when they started, and nothing shows that Ferry keeps promise 4 on so starved a host. The large ones still starve each other. With no limit on time no scenario is dropped; with one, on 16 cores or more, the scheduler as reviewed (`a0de527e`) could wait for ever after skipping a large one; it now keeps them apart only when there is no limit |
| A job that lost no guest must be `completed` (the lab's `did_its_work`, `Cell.NeverLosesFalselyCopiesOrStrandsAGuest`, the simulator's last job) | it demanded `completed` of a job that left a host unpatched, or holding a lost guest's image ([B30](bugs/B30-evacuation-leaves-a-guest.md)) | such a job must be `failed`, and any other `completed`. The simulator and the unit test look for the image on the host; the lab goes by the job's reason, and checks the hosts as before | as strict in the simulator, the unit test and scenarios. Chaos takes such a failure on the job's own word, as it took `completed` before, so nothing that it caught is now missed |
| Three tests of `DeadEnds` expected `completed` | one job's guest was lost, one's was deleted, and one's host kept a lost guest's image | the same scenes must end as `failed`, with the exact reason | as strict |
| The lab's freezes and power cuts | [they returned before every thread had stopped](bugs/suite-frozen-host-runs-on.md), or [had ended](bugs/suite-libvirtd-stays-down.md) | each thread is signalled, and a power cut waits for all of them. `test_frozen_host` also demands that the move did not finish | stricter: the same faults land sooner and whole, and no limit or time changed |
| The audit's `a_loss_is_presumed_only_after_silence` | [it forgot that a cut of the leader begins a host's silence](bugs/suite-audit-forgets-the-leaders-cut.md) | the silence is dated from that cut, if that controller led the cell throughout, the host's own fault came within 2 s of the heal, and nobody saw the host reachable in between | as strict as the promise: the audit's cuts isolate a whole controller, so the host was truly unheard |
| The audit's moves in flight | a pre-copy did not count | it counts from its start | stricter: the spans are longer, and every check that uses them is an upper bound |
| [Races in five tests](bugs/suite-races-in-tests.md): the hung stream, a resume's cost, a policy's mode, and two of disobedient guests | each could look too early or too late | the counter must rise after the hang ends; the pause is awaited from before the cut; the logs are awaited; the pre-copy is held until the fault has landed | as strict or stricter: each fault now surely lands where it was meant to, and no assertion or limit was eased |
| `keys: an_agent_hands_no_guest_to_a_revoked_key` | it verified the guest while the job could still be trying again | it first waits for the revoked host to be unreachable, and then demands again that nothing committed | stricter |
| The audit's checks of a guest that only a backup names ([B29](bugs/B29-loss-dropped-after-a-restore.md)) | they excused it as `lost`, and would have refused `presumed_lost` | `presumed_lost` is accepted only with that reason, after a restore, for a guest that no longer runs. Calling it lost for being missing now fails, and fewer forgotten deaths are excused | as strict as the promise, and stricter for `lost`. It accepts `presumed_lost` for a guest that really died after the backup, where `lost` was shown before; nothing can tell the two apart |
| `former_host_hides_a_loss` demanded `lost` within 20 s ([B28](bugs/B28-former-host-hides-a-loss.md)) | 0.3 leaves a dispute to an operator | it demands `conflict` and a concern, and `lost` with its event within 20 s of the settlement | not the same claim, as the loss now waits for a settlement; as strict for "never plainly running" |
| `images: a_host_that_reboots_at_another_address…` had a power probe | on a slow machine the probe admitted the new boot before the test had seen the old one missed | no probe, so only the declaration can admit it | stricter |
| `precopy: a_precopy_outlasts_its_sources_agent_with_no_order_but_its_handover_waits` | it demanded [B48](bugs/B48-precopy-needs-a-controller.md): no handover after a restart until a controller repeats the order | the same scene and assertions after an order to wait, and a second test in which the move finishes with no order | as strict: the held case keeps every assertion |
| The audit's `completed_means_done`, between two samples | on a busy machine no sample was taken in the half second after a job had rightly completed | only then is the next sample believed, unless a guest still ran there | **mended:** it also passed a source that had stopped its guest and still served pages. No move from that host may now finish over half a second after the answer. Both kept records were judged again, and this check held. A third reader then found that a move which never finished still passed, so every committed move must now have finished or ended by then. The one record that was still kept holds. This check accepts a case that the old one refused, by design; a fourth reader found its last change sound |
| `test_starved_scenarios.py`, for the load that the scenarios lost when they were run apart | (it is new) | two scenarios run beside a neighbour that fills memory on every core | **mended:** the burst now lasts 10 s, as those did in which the two had failed, and must begin during the run. So it is as strict for those two. It is **not as strict** as the old order for the other scenarios, which met such load by chance and now never do, nor for stages that overlapped |
| `store: members_wait_for_an_operator_when_a_log_is_damaged` | it demanded that one damaged log keep two sound members down, which is [B13](bugs/B13-damaged-disk-passes-for-sound.md) | one test demands that they go on with every write and that the disk is kept; another keeps the old demand where the damaged disk has writes that they lack | as strict: both also end by checking every confirmed write |
| Tests that ran `ferry-store recover` while other members were stopped | it is now refused then ([B10](bugs/B10-higher-number-wipes-the-store.md)) | they pass `--others-are-gone`, and one also checks the refusal | as strict: those members really are stopped |
| The reproducers of [B54](bugs/B54-host-misses-a-rotation.md) and B21 | `ferry keys rotate` now refuses a step that a host is not ready for, so they could not set their scenes | those of B54 pass `--force`, and one now demands both that the host is listed and that its move resumes; that of B21 waits until each step is allowed | as strict or stricter |
| `Jobs.AGuestThatDiesAfterItsMoveIsLostAndNotMoved…` and `test_a_job_counts_a_guest_that_dies_after_its_move` | they demanded that the count of moved guests fall, which breaks [P18](bugs/jobs-moved-count.md) | they demand that it stays, with the same loss, total and failure as before; the first also checks the next leader | stricter: the counts are still exact, and the next leader is checked too |
| `HostCommand.DropsARunThatIsNoLongerWantedWhenItsTurnComes` | the hook that it used [became a gate](bugs/B09-patches-after-a-cancel.md) | the same scene and demand, through the gate | as strict |
| `Verdicts.ADeletedGuestDoesNotComeBackFromAnOldDisk` | it deleted its guest as soon as the source had kept its image, and did not look at the reply. If that report was still on its way, the guest was moving and the deletion was refused; one more order ([B31](bugs/B31-silent-cell.md)) changed the rig's delays and showed that | it first waits for the loss, and demands that the deletion is accepted | stricter |
| `unheard_hosts_guest_is_not_found`, when its bug was fixed | it had only one form, and one request | five forms and five requests | a reviewer found it broader, but it had lost its watch of 5 s. That is back |
| `Lies.AGuestThatWasDeletedWhereALiarHadIt…` | its liar's claim is now a conflict ([B28](bugs/B28-former-host-hides-a-loss.md)), and such a guest can't be deleted | the same scene and demand, for a guest whose record has no key, as after a restore | as strict: only the record's key is cleared, and the case with a key has a new test |
| `Seal.AValueOfAnOlderReleaseIsTakenAsItIs` | it demanded that an empty value pass for one of 0.2, which is [a bug](bugs/flipped-tag-empties-a-record.md) | the other values as before, and a new test demands that an empty one is damage | as strict: the one value that was dropped now has the opposite demand |
| The lab's operator began a new store on the first member that it trusted | `recover` [now refuses](bugs/recover-discards-a-newer-disk.md) if another disk is more complete | it then recovers on the member that the refusal names; any other refusal still ends the run | as strict in what is judged. A second such refusal does not end the run at once; the store then stays down |
| `Restored.AGuestWhoseHostHasRebootedIsLost` | the leader sees just the same if the guest was deleted first, so it demanded a false loss ([B29](bugs/B29-loss-dropped-after-a-restore.md)) | it demands `presumed_lost`, with an event and a concern; a new test demands no loss for the deleted twin | not the same claim, but as strict as the promise: one exact state, with an event and a concern. Another test still demands `lost` where a host tells of the death |
| The chaos run's check for leftovers | an agent now keeps the file `past` for good ([B29](bugs/B29-loss-dropped-after-a-restore.md)) | that one file is allowed, up to the size of its 256 entries | as strict: one file, by name, with a bound on its size |
| The rule of P22 in tests/promises | it blamed Ferry for a job that an accepted abort had cancelled before the store went back | it looks for that abort in the whole record | as strict as the promise: the abort must still be of that job's move, not refused, and asked before the answer |
| The mutant `resume-on-timeout` | the line that it changed had moved | the same change, at a new place | as strict |
| The lab's Linux booted on two processors | [QEMU's emulator could lose its timer](bugs/suite-linux-never-boots.md) | the second starts once the devices are mapped | as strict: both are busy before and after a move, and with B1's bug put back, the two of its cases that were run still failed |
| `retried_while_away_is_patched_beside_another`, as first written | its watch began before the host was heard | it watches for 5 s from then, where it had 15 s from power-on, and demands that the patch runs later | adequate, but shorter |
| `running_member_skips_a_write later` did its damage as soon as the store worked | it was not wrong. [A change to B13's fix](bugs/B13-damaged-disk-passes-for-sound.md) gave a member a say only after a whole pass of agreement, so earlier damage is no longer found | it waits for that pass first. `early_damage_is_never_found` has the earlier damage, with the same demand and the same 40 s, and is expected to fail. It makes a member rejoin first, as the old scene came before that pass only by chance | **not as strict:** a reviewer found that the wait hid a part of the bug, and had not been declared. The open case and the README's line were added for that. **Mended,** by a second reviewer's reading: `early_damage_is_never_found` has the old demand and the old 40 s, and is now expected to pass. Only its `erased` form is open, and the README names that. It comes before the first pass after a rejoin, and not before a new store's first |
| `drain-rack` and `one-guest-8gib` | they were not wrong | each is expected to fail for [one open bug](bugs/transport-stolen-cores.md), only while the machine is losing its cores | **mended:** a move that hung for good was excused too. Pages must now flow to the end, as the reviewer proposed |
| `main-job` | it was not wrong | it showed the same symptom in CI, and is expected to fail on the same terms. A pre-copy's progress counts as a flow of pages | **not as strict,** by reading: a run that is out of time on stolen cores failed before, and is now excused. A pre-copy's progress also widens the excuse of the other two. Any other violation still fails. A second reviewer found that it excuses **more than that symptom,** as first written. One flowing move is enough: on real processes, a run in which another had been cut off in its pre-copy for 18 s passed for flowing, though one with every move cut off did not. And a tenth of the CPU time is too little to explain a timeout: with 40% taken, the mended job needs 284 s of its 400 **Mended since:** every host that has begun to send a guest must have sent in the last 10 s, and the main job needs three tenths stolen. The reviewer judged the same three records again: the run with one move cut off is no longer excused, and the one that was only slow still passes for flowing. By reading, a move that hangs beside a flowing one of the same source, or before its first page, would still be excused |
| `in-flight-2000` | it was not wrong | it is expected to fail for [one open bug](bugs/transport-overwork.md): only if the job ended, took over 115 s, and all that the lab reports is resumes that took 10 to 40 s | **not as strict, and wider than its bug,** by reading. Nothing measures a lack of CPU: a job of over 115 s is taken for that, and a bug that delays resumes can itself add those 20 s on an idle machine. It excuses any number of resumes of up to 40 s, where the README knows of a few, of 13 s. So the late resumes that CI saw before the fix would be excused too. Any other violation still fails. **Changed since:** in place of the job's time it needs 30 s in which tasks waited for cores, and it excuses at most 100 guests, of under 30 s each. This scenario fills 32 cores even on a calm machine, so there too a few late resumes are now excused. A second reviewer read the change: **still not as strict.** The wait is the whole machine's, and counts the scenario's own load, so it does not tell a slow machine from a calm one. In effect promise 4 has 30 s here, for up to 100 guests. The calm run's resume of 10.1 s, which was a regression, would be excused, and so would five pairs of hosts whose moves all resume late. A job out of time, a loss or any other violation still fails. **Narrowed since,** as that reviewer proposed: the job must also have taken over 115 s. Calm runs have taken 107 to 117 s, so the slowest of those would still be excused. A third reviewer read that: it only adds a condition, so it is stricter than the last form, and **still not as strict** as the scenario was. A regression that delays resumes also lengthens the job, and a few seconds are enough to be excused |
| The rule of P72 in tests/promises | it blamed Ferry for patching again a host whose health command had failed, and that a client had retried, if no view of the job had shown that failure | the recorder notes each health command that fails, and a refusal to resume that names the host counts too. A second patch now also needs a `retry` between the two runs, which the old rule did not ask for | stricter. The record that the old rule blamed passes, and fails again when its retries are changed to refusals |
| The rule of P69 in tests/promises | it excused a patch that failed while its leader changed, which [has been fixed](bugs/jobs-failed-patch-forgotten.md) | only a run that ended within half a second of a controller's loss of power is excused. A failed patch that is run again with no `retry` is now a breach too, unless the whole store was lost | stricter, by reading, but for one corner: a failure within that half second of any controller's loss of power is excused even if it is not run again |
| The rule of P30 in tests/promises | it called a loss not final when an older backup had been restored since, and the guest's host had lost its disk. No record of that loss was left anywhere ([B29](bugs/B29-loss-dropped-after-a-restore.md)) | `lost` may become `presumed_lost`, and nothing else, only across a restore and only for the reason that nothing but the backup names the guest | **not as strict, as first written:** it took Ferry's reason on trust, and did not ask whether the host had lost its disk. The record still passed with every host's disk changed to kept. **Mended** since: the record must now show that the guest went with its host's power, which leaves no note of its death on any disk, or that this host has lost its disk. The reviewer accepts that: the record passes, and breaks the rule once no host has lost its disk or its power |
| `damage_outvotes_the_sound_member` let the damaged member's `ferry-store` run throughout, and watched the sound one for 10 s | the damaged member [now finds its own damage](bugs/B13-damaged-disk-passes-for-sound.md), and could stop before the scene was set | that process is held until the damage has been copied. The sound member must keep its disk until every member votes and has the write | stricter: it demands the write of every member, and watches the sound one until then. A reviewer saw it fail on the old programs and pass on the new |
| `old_roll_reopens_an_evacuated_host late`, when [its bug](bugs/jobs-old-roll-opens-a-host.md) was fixed | it was not wrong, but once it passed it watched for a whole minute | it waits up to that minute for the old roll to end or halt, and then watches for 10 s. It still fails without the fix | as strict: a roll that never ends now fails the scene. A reviewer saw it fail on the old programs and pass on the new |
| `cordon_by_selector_leaves_out_an_unheard_host api` | the lost store's leader could still answer, and it knew the labels | it first waits for a leader that has never heard the host, and then demands the same | as strict. A reviewer saw it fail on the old programs and pass on the new |
| The lab's last reading of the agents' counters | an agent that took over 1 s to answer [was said not to have counted](bugs/suite-lab-starves.md) | it waits for 30 s; a counter that is missing or too low still fails the run | as strict, by reading: a reading is still dated from when it was asked for, and the rule is unchanged |
| In fleets of 300 guests or more, the lab and the controllers had one share of the CPU each | [they starved](bugs/suite-lab-starves.md), so faults came late or never | they come before the hosts; no limit, fault or check has changed | by reading, the checks are as strict, but the scene has changed: these fleets no longer try a leader that is short of CPU, and their hosts get less. Also, in every scenario, a fault that waits for progress, a crowd or a target now rests between two looks for twenty times the cost of one, if that is over 10 ms, and so can land that much later |
| `waiting_enrolment_is_called_a_loss`, when [its bug](bugs/libvirt-waiting-enrolment-is-lost.md) was fixed | it was not wrong, but once it passed it would have watched for a whole minute | it waits for a verdict, watches for 5 s more, and demands the true reason | by reading, stricter in what it demands, but **shorter:** a verdict that turned to `lost` after more than 5 s would have failed the old check, and passes this one. No timer in the code does that, and the unit test covers a change of leader |
| `vm_is_bound_to_a_bridge_it_has_left`, when [its bug](bugs/libvirt-old-bridge-is-demanded.md) was fixed | it gave Ferry 12 s to notice the change, and Ferry looks at a domain only every 10 s. Its waits had never been reached | it waits up to 60 s for that and 180 s for the evacuation, and demands the same | **not as strict in time,** by reading. A planner that keeps to the old bridge still fails. But [the guide](../docs/guides/hypervisor.md) says that it hears of the change within about 12 s, and it may now take 60 s or more |
| The mutant `room-before-memory` | the line that it changed had gained a second condition | it takes out the same condition, and leaves the new one | as strict, by reading; it was not run for this |
| `Finding.AnOverworkedHostProbesAHungStreamInTimeForItsSlowHandshakes` | it passed without [its fix](bugs/transport-overwork.md), since its channel had never made progress | the channel makes progress first, and no probe may win in 1.4 s, where it was 1 s. One must still win by 2 s, and only the best path carries any | stricter, by reading |
| The simulator's note that a deletion was accepted | it [missed](bugs/suite-simulator-misses-a-deletion.md) the deletion of a guest that is presumed lost, and blamed Ferry for carrying it out | such a guest counts as deleted once the operator has asked for that very guest and the leader that was asked has stored the deletion | as strict, by reading: it excuses only a guest that the operator asked to delete, once that is stored. The ask is noted even if it was refused, but only the stored deletion of that guest makes it count |
| `test_a_patch_command_that_outlives_its_leader_is_not_run_again_meanwhile` waited for a new leader to call the host safe to reboot | a host [is no longer called safe](bugs/status-safe-before-a-roll-opens.md) while a patch command has it | it waits until the new leader has heard the host, and demands that it is `patching`. The 3 s of watching and the demands on the runs are the same | as strict, by reading. A host is `reachable` only once that leader has heard it, so the 3 s may begin one write to the store earlier, at most. The second run, which is still demanded, shows that the host was ready |
| The simulator's operator checked, rebooted and uncordoned the hosts that the API called safe | for the same fix, it would have left alone the hosts that a patch command has | it asks the leader for those too, and so meddles with the same hosts as before | as strict, by reading: a roll's host is safe only from `PATCHING` on, so the two conditions together are the old one. The simulator does not check that the API now says no; two scripts do |
| `test_virsh_resume_runs_no_second_copy_though_no_disk_is_locked`, `test_a_split_vm_outlives_both_agents_and_both_libvirtds` and `resumed_real_vm_corrupts_silently` | they were not wrong, but [a source is now `pmsuspended`](bugs/libvirt-suspend-in-a-handover.md), so libvirt itself refuses `virsh resume` | they demand that state. The two that resume also send `cont` through libvirt's monitor, which still reaches the frozen QEMU | as strict, by reading: the same `cont` reaches the same QEMU, and the refusal is demanded too |
| `command_waits_out_a_handover snapshot` | for the same reason libvirt now refuses that snapshot, so the case would prove nothing | `snapshot paused` suspends the VM first, and then the command still waits | as strict for its bug: with the mending of the definition taken out, the new case failed at its first try. A snapshot that waits for a running VM, which libvirt may have begun just before the stop, is no longer tried; `resize` and `pull` still wait for one |
| `test_a_dead_controller_and_its_store_member_need_attention` cut the power as soon as the hosts were listed | it once found a second member listed as down. In 2 starts of 10, a member that was still joining was rightly listed at that moment, which is the likely cause | it first waits for a whole store and a calm status, and then demands the same | as strict, by reading: the demands are the same, and a store that never becomes whole or calm fails too |
| `waiting_enrolment_is_called_a_loss`, again | it watched for only 5 s after the verdict | it also watches until 60 s after the reboot, as it first did | as strict as it first was, by reading: it watches for at least as long, and still demands the true reason |
| `vm_is_bound_to_a_bridge_it_has_left`, again | it allowed 60 s, where the guide said about 12 s. No clock can check that figure on a slow machine | the guide now says that Ferry looks every 10 s, and that the next look tells the planner. The case lets only that look reach libvirtd, and fails if two looks are over 20 s apart. The way from the look to the planner has 120 s | by reading, stricter than the last form about the looks, but **still not as strict in time** as the first: the news may take 120 s from the look to the planner. The guide now gives no time for that, which is a weaker statement |
| The simulator's "nothing stranded", with `--restores` | it was not wrong, and is unchanged without that flag, whose runs are new | once the store has gone back, a dead or made-up guest may stay `presumed_lost`, for the reason that only a backup names it | sound for guests that run, by reading: the allowance is reached only for one that is dead or made up. For those it takes Ferry's reason on trust, so it would also excuse a death that a host had told of. The reviewer tried to deny it to each guest that had been stored as alive since the restore, and 5 seeds of 547 failed. The two that were looked at had lost their host's power before the restore, so that rule is too tight |
| Which patches the rules in tests/promises give to a roll | after a restore, a roll that the backup brought back was blamed for the patches of a later roll that it lacked (seed 40005) | a patch from before that store is left out if the whole record gives it to a roll that this store never showed. It is judged with that roll. The record fails again if that roll's patch is made to fail, or if that roll is taken out of it | as strict, by reading: only a patch from before the restore is left out, and only if another roll has it. Every patch after the restore is still judged |
| The rule of P34 in tests/promises, on aborted moves | it took a guest's later arrival on the same host for the aborted move's, if the store was lost under that later move (seed 40027) | a process doesn't count if it was made after the abort, and began to run while the store was being lost. An aborted move that itself started its guest in just those seconds would pass. The record fails again if the first process is made to run, or the second to start before the loss | **not quite as strict,** by reading, in just the corner that is declared. A process that was made before the abort, as the aborted move's own normally is, still counts, and the rule on completed moves is unchanged |
| `controller_that_reaches_one_member` waited for the controller to log "no second member" | only the first of a run of failures is logged, and that may have another reason | it waits for any `store_away`, and then demands the same | as strict about who leads the cell, by reading. It no longer checks the reason in the log |
| `restored_move_leaves_a_ghost_host`, when [its bug](bugs/cells-restored-move-leaves-a-ghost.md) was fixed | it did not check that the job ends | it demands the same lists in the same 20 s, and then that the job ends and does not call its guest deleted | as strict, by reading: it demands the same lists in the same 20 s, and only adds demands |
| `roll_goes_on_after_guests_hung_together`, when [its bug](bugs/jobs-guests-that-hang-together.md) was fixed | its second guest reached the canary only after the soak, so the other host was patched before the guests hung. It failed whatever the roll did about them | of three hosts, the second is kept in its patch while two guests hang on the canary and wake. It demands a halt, and no third patch. It fails without the fix | as strict: it too forbids any patch after two guests have hung. A tester saw it fail on the programs from before the fix |
| `damage_outvotes_the_sound_member` waited for the returning member to vote | a member that [has copied damage](bugs/B13-damaged-disk-passes-for-sound.md) no longer votes | it waits until that member votes or says why it does not. It demands the same in the same time. With `cut_off` it is unchanged | as strict, by a tester's reading: only the wait that sets the scene has changed |
| `controller_believes_a_damaged_member copied`, which was expected to fail | it waited for that vote too, and then for an answer, which a controller now refuses while two voters differ | it waits likewise. Any answer must still have the job. If there is none in 10 s, the status must show trouble, and the job must be there after `recover` on the sound member | as strict about a wrong answer: a tester saw it fail with the 404 on the programs from before the fix. It is looser in that it accepts no answer until a recovery, which is the fix's recorded cost. It waits only 10 s for an answer, so a wrong one that came later would be missed |
| The rule of P32 in tests/promises | it knew a process only by its generation. A copy that hangs on a destination before it has run is given up, and the next has the same generation, so a guest that really ran was taken for the hung one (seed 41004, and again 42002, 42005 and 42011) | a view doesn't count if the hung process never ran, and another of that generation had begun to run, on the host that the view names, before the answer. Each of the three new records fails again if that other process is made never to run, or to be on another host, or if the hung one is made to have run | as strict, by a tester's reading, and the old rule was wrong: such a view tells of a process that did run. A process that ran and then hung is judged as before, and so is one that never ran, until another runs on the host that the view names. The records were not run again |
| The rule of P69 in tests/promises, on lost guests | it blamed a roll for guests that an earlier roll of the same level had cost, and that were still listed as lost when it patched their host again (seed 42002) | a guest doesn't count if it was shown as lost before the roll was first asked for, and never ran again | as strict, by a tester's reading, and the old rule was wrong: a guest that was dead before the roll was asked for is no harm of that roll's. One that was only unresponsive or presumed lost, or that ran again, still counts, and so does every failed patch. The record was not run again |
| The simulator's "no hidden loss" | it matched an acknowledgement to a loss by the move's id alone. In seed 4500624750 a source reported a move as lost, the move was taken up again and completed, and the leader acknowledged only that completion | it matches the loss's own receipt, or its bare id | as strict, by a second reader of the code and both traces: those are the only two forms that make a host forget a loss |

## For version 0.4
*2027-01-08* A model that had not made the change checked each.

| the check | why the old one was wrong | the new one | review |
| --- | --- | --- | --- |
| `leftovers` in tests/lab/chaos/inspection.py | It took every child of an agent for a guest or a leak, and an agent with libvirt now has a lasting `ferry-qemu list-domains` | It allows exactly one such child, and only on a host with libvirt | as strict |
| `running_member_skips_a_write`, `member_that_is_ahead_is_not_outvoted`, `damage_outvotes_the_sound_member`, `last_sound_member_copies_the_damage`, `early_damage_is_never_found`, `controller_believes_a_damaged_member copied cut_off held` | They waited until etcd showed a bit that was flipped on its disk, which it now never does. Some also waited for `records_agree`, of a check that is gone | The same flip on the disk and the same verdict. Each asserts that the file changed, and gives etcd 3 s to show it. The member is frozen only once its checkpoint has the record | as strict; `last_sound_member_copies_the_damage` **mended:** it failed only if all three lacked the write, and now fails if any does |
| `running_member_skips_a_write later` | It allowed 40 s for a check that is gone | The case without `later`, which allows no time, and was an expected failure | as strict |
| `early_damage_is_never_found erased backup`, `copy_and_its_source_wait_for_each_other`, `flipped_tag_empties_a_record`, the other cases of `controller_believes_a_damaged_member`, and `test_a_record_that_changes_under_a_running_member_is_taken_from_another` | They test what follows once etcd holds a damaged record, and a flip on the disk no longer leads there | The same flip in etcd's memory, and the same verdict | as strict |
| `controller_believes_a_damaged_member` without `held`, `controller_that_reaches_one_member` | They test the second member's word, which is now asked for only while a member is unchecked | The same scenes, in a store that has resumed from disks without digests, as those of 0.3 are | as strict |
| `test_a_record_that_changes_under_the_only_member_is_refused_and_restored` | One flip was both in etcd and on the disk | A flip in memory is refused, and the member mends itself. A flip on the disk then gets all of the old checks | as strict |
| `test_a_damaged_copy_does_not_replace_a_backup` | A flip on the disk no longer reaches the copy | The same flip in the copy itself, under a right SHA-256, and the same verdict | as strict |
| `restore_with_a_slow_clock_loses_to_the_old_store` | It let `recover` refuse, and then set the clock | `recover` must succeed under the slow clock | as strict |
| `test_members_wait_for_an_operator_when_a_damaged_disk_has_writes_that_the_others_lack` | It took a sleep of 1 s as proof that the writes were in the database on the disk. It has not failed, but a checkpoint on a busy machine can take longer | After the same sleep it also waits until they are there. Its checks are the same | as strict |
| `test_an_empty_guest_leaves_a_full_tmpfs` | it set its scene by creating a dense guest on a full tmpfs, which is now refused on purpose | the same steps are `test_an_empty_guest_is_not_created_on_a_full_tmpfs`, which expects the refusal. The old test reaches its old state (an image of holes on a full tmpfs) by punching the holes while the agent is down, and asserts all that it did | as strict |
| `late_change_is_dropped_in_silence` (deleted) | It demanded that a source confirm changes in a handover, and save them in files | `test_a_source_confirms_no_change_once_its_vm_has_stopped`, `test_autostart_and_a_change_that_waited_outlast_an_abort_and_a_move`, and both cases of `change_in_a_handover_stays_behind`, which are no longer open | **mended:** `change_left_behind`, and a late definition that outlasts an abort, were left untested |
| `test_virsh_resume_runs_no_second_copy_though_no_disk_is_locked` | It expected a `paused` destination, and a source that refuses `resume` at once | The destination is `pmsuspended`. The source's `resume` waits for the lock, and must fail | as strict |
| `test_a_virsh_resume_that_lands_in_the_load_leaves_the_vm_running` | `resume` no longer reaches a waiting copy's QEMU | `resume` must be refused, and a `cont` through the monitor lands in the Load | as strict |
| `suspend_is_undone_after_a_disk_error` | `resume` is refused after a disk error | It must be refused, and a `cont` through the monitor resumes the VM | as strict |
| `test_a_real_vm_is_frozen_when_reported_lost_and_goes_on_if_the_source_returns`, `job_that_has_waited_stops_the_vm halt`, `move_undefines_a_vm_that_is_being_saved`, `disk_grown_in_mid_move_refuses_writes` | They waited for `paused` | They wait for `pmsuspended` | as strict |
| `job_that_has_waited_stops_the_vm save` and `suspended` | They waited for the command to reach QEMU, but it now waits for libvirt's lock | They see the call reach libvirtd, and that it gets no answer | as strict |
| `panic_at_the_stop_is_hidden`, `panicked_vm_leaves_its_uefi_variables_behind` | To set their scene they waited for `crashed`, which libvirt shows only once it has its lock | They wait for QEMU's event of the panic. Their verdicts are unchanged | as strict |
| `Outages.PausesBehindOneSwitchAreOneConcern` | It expected a silent rack to be left out of the concerns while its moves were paused, which announced the silence as cleared | The same scene expects exactly two concerns: the silence, and the one for all four pauses | as strict |
| web/test/night.test.ts, "shows the pauses behind a cut as one concern" | It expected the silent rack to be left out too | The same scene expects exactly those two titles, in order | as strict |
| `test_a_long_cut_and_an_agents_crash_cost_no_data_no_connection_and_no_time` | It demanded that the guest's clock be set to the host's at boot, which erased a domain's offset | After the same cut, the clock is within the same 0.2 s of its own offset from before the move | as strict |
| `test_nothing_about_the_machine_changes_in_a_move` | It compared the CPU that was asked for, which stayed the same while the real one lost features | It compares the CPU that the VM really has, and all the rest as before | as strict |
| `Machine.MemoryIsReadInLibvirtsUnits` | It demanded that 2 MB be refused, which libvirt rounds to 2 MiB | 2 MB and 2000 KiB are taken, and 66 MB (63 MiB) is refused | as strict |
| `level_file_is_read_only_at_start`, both cases | its patch needs no reboot, and said so by a restart of the agent, or not at all | the same scene and limits; the command prints `ferry: no reboot is pending` | as strict |
| `test_a_host_gets_no_guest_between_the_reboots_of_one_patch[0-True]` | a repeated run that neither rebooted nor said anything opened the host, which is the bug of `repeated_run_ends_a_patch` | the same, but the repeated run prints the word; and the old scene as a new test, in which the host stays closed, the job says why, and `ferry host patched` leads to the old outcome | **mended:** the word had been given to four tests, and now only this one has it |
| the patch command of tests/promises/recorder.py | its live patches ended by a restart of the agent | the same; it prints the word | as strict |
| `Forecast.CountsOnNoRoomInAClosedHost` | It demanded "fits" of a roll with a silent or quarantined host, which a real roll never patches | In the same scenes every guest still finds room, and those two don't fit | as strict |
| `Forecast.SaysHowManySparesAFullFleetNeeds`, `Forecast.ARollHasItsUsualCanaryAndIsNoWiderThanItsWindowNeeds` | Their patch of 3,600 s would be killed at the default limit of 3,600 s | They lift both limits, as 0.3's forecast had none. No expectation changed | as strict |
| The fuzzer of page maps | a part may now be a bitmap | it decodes either form | **mended:** an empty bitmap switched its check off. Each part must now code back to what it was |
| `test_an_upgrade_from_0_2_is_refused_and_harms_no_guest` (deleted) | it ran only while 0.2 was the previous release | one test each for the refusals of the agent, the controller and the package. They run no program of 0.2 | **mended:** the agent's refusal was left untested |

## With the new handover, page path and planner
Each verdict is by a model that had not made the change.

**libvirt and stock hosts**
- `suspend` scene (holds RESUME or DUMP): as strict. `disable`, `desc` (xfail -> pass): as strict.
- test_a_virsh_resume_that_lands_in_the_load: as strict on the promise. It no longer pins the wording, but demands that the resume waits and fails; "background job" still needs an active call.
- job_that_has_waited_stops_the_vm load: same verdicts, but the dump now waits at the lock, not in QEMU, so it may cover the library's doubt less on a destination. Not mutated.
- `autostart_across_a_move`, `command_falls_into_a_gap_of_libvirt autostart` and `disable`, and `saved_definition_is_not_durable` hold the lock's call or the undefine, whichever comes first. Ferry no longer undefines, and the lock now ends the time for changes, so they are as strict. Their limits and checks are the same.
- `live_change_meets_the_stop` and `vm_that_powers_off_in_a_handover_loses_its_definition` hold the same call, the last look before the lock, which they now know by the pin. They are as strict, and the second also demands libvirt's file.
- `test_a_power_cut_in_a_handover_leaves_the_name_free` keeps its scene and gains three checks. It is stricter.
- `guest_clock_test`: its helper gives the destination the lead that an agent now measures. Every expectation is the same, with two more errors of the host's clock. The helper's lead is exact, so those cases no longer cover a move without a measured lead; one new case does, and pins its new rule (the guest loses the quicker trip).
- `test_vm_fidelity`: the clock's test keeps its scene and its 1.5 s, and adds a slow host. The test of ends adds a fourth end. The test of several cores adds the flag `ht` only if QEMU has not listed it, which changes nothing under QEMU 7.2. All are as strict.
- `test_qualification`, `assert_same_images`: as strict under emulation. Under KVM it is looser on purpose, by the first 12 bytes of one page, which must parse as a later wall clock of KVM's. The test of slow reads fails where it was skipped, which is stricter.
- `test_an_unknown_release_of_etcd_is_refused` gives the same 3.6.1, and expects the new sentence. It is as strict.

**Whole handovers and forwarding**
- The simulator's "went back to the best path" no longer counts a forwarded path, which is stricter. Its demand on guests that arrived whole is new.
- The control-plane rig and the lab turn forwarding and whole handovers off. So existing tests keep their scenes, limits and seeds, and they do not run these two defaults.
- The lab's `split_s` and `peak_split` leave out guests that were handed over whole, which were never split. No scenario without `whole_handover` changes. The verdict's count of moves had lost them too, and has them again.
- Two mutants of the model ("a late pong commits", "the writes that a stop has found are forgotten") have new patterns, since the text that they matched has changed. Each puts in the same bug and is caught by the same property.

**Digests and the page path**
- write_tracker_test.cc, CopyingWhatItFindsKeepsUpWithAWriter: with only 15 of its 20 passes protecting, the last five could hide a write that a protecting scan had lost, so it was weaker. It now runs with all 20 protecting, as before, and with 15 as well.
- write_tracker_test.cc, the other tests: the last scan no longer protects, so their helper follows it with a sweep. Their scenes and expected pages are the same, and they are as strict.
- The frame limit in the simulator, the transcripts' pair and the frame fuzzer rose from 64 pages to the protocol's new 256. That follows the new rule, but none of the three now checks that a frame for 0.3 or on the urgent lane keeps to 64. Window.AsksForLargeFramesOnlyOfASourceThatTakesThem covers the first.
- The simulator's guests now undo 30% of their writes and most of them sweep, and half of its failing installs with data are failed payloads. Its checks, limits and seeds are the same, though each seed is another run.
- The patterns of two of the model's mutants and of the mutant stale-zeroed-page follow the new text, and plant the same faults (read, not run).
- precopy_test.cc passes an empty result to on_synced(), and expects the same steps.
- The simulator has since been given back its limit of 64 pages for the urgent lane.

**Rolls.** P68, P69, P84 and P85 changed on purpose, so that a roll goes on past a silent rack, a veto and an untouched guest's death.
- `Blames.ARackThatFlapsIsNamedAndThePatchIsNot`: the scene is the same, and the outcome follows the new P84. It no longer took a blameless host back by an uncordon, so `Losses.AHostThatLostPowerWithItsRackIsTakenBackByAnUncordon` now does.
- `Blames.AnOutageExcusesAHostInItsPatchOnlyIfItExplainsMostOfItsAbsence`: sound. Only the case in which the whole rack is silent changed, by P68, and the bricked host of the other case still halts the roll.
- `test_a_guest_that_was_wrongly_presumed_lost_still_counts_when_it_dies`: the outcome follows the new P69, but it no longer shows that the guest's excuse is lifted. `Losses.AGuestThatWasWronglyPresumedLostHaltsTheRollWhenItDiesOnThePatch` checks that.
- `test_a_host_on_which_guests_die_gets_no_more_though_the_roll_tolerates_it`: the outcome follows the new P68, but no host fails in it now, so its uncordon proves nothing. `Losses.AHostThatFailsForOneStaysClosedThoughTheRollToleratesIt` checks the old outcome on a patched host.
- The simulator's bad-patch check: it was looser than the new P84, since a neighbour that had long been silent excused every silence in its rack. The two must now have fallen silent within 10 s of each other. It still does not demand that the whole rack is silent; `SilentRacks.ANeighbourThatFallsSilentWhileTheRackIsHeardExcusesNothing` does.
- test_bad_firmware.py, test_bad_luck.py and the roll scenarios are unedited since 3884011c.

**Others**
- `test_a_fault_in_the_precopy_stalls_nobody_and_repeats_nothing[source crash]` failed, since a page with no digest is now dirty on purpose. It keeps its scene and its 1.05, and excuses only the bytes that had arrived before the crash. The other two cases are unchanged. P146 has the new rule.
- `test_completion` expects the new `--max-hosts-down-per-rack` too, and is still exact.
- Two checks of the new grey runs were loosened as they were written. The slowest link went from 1/100 to 1/40, so a destination at 1% of its speed is not shown there; a unit test reaches 2%. A slow source's time went from 1.5 to 3 times that of one copy of the data.
  One review asked for the 1.5 back, and with it 10 of 483 seeds fail. A hybrid move may by its own rules send half its data again, make two more passes when it is hindered, and then its residue, so 1.5 is under what the protocol allows. Those ten runs were not traced to confirm that.

**A deletion that waits for a silent host** ([the bug](bugs/status-deleted-guest-is-presumed-lost.md)). These verdicts are by reading, and nothing was run.
- `Operator::settle_presumptions` in tests/sim/operator.cc now goes by the concern, and not by the state. It is as strict. The old state was `presumed_lost` exactly when the guest had a suspicion, and the concern is now raised exactly then.
  So the operator acts at the same moments, draws the same numbers, and still declares dead only hosts that are gone. The checker still accepts no guest that ends as `deleting`.
- `sought_deletions_` in tests/sim/controller.cc is unedited, but the fix makes it **a little looser**. Such a guest was shown as `presumed_lost` after the command, so the checker took it as deleted only once the store had the deletion.
  It is now shown as `deleting`, so the checker takes it as deleted at once, as it does any other guest. If that leader falls before its write, nobody was told of a deletion, yet the guest stays `doomed` and `deleted`.
  A later false loss, hidden loss or destroyed image of that guest would then be excused, where it was caught before. Its memory and its single owner are still checked.
  To be as strict again, `Controller::command` must also wait for the store when a `deleting` guest has a suspicion. It now does, by the guest's concern.
- `AGuestThatIsSoughtForItsDeletionIsShownAsDeleting` keeps its scene. Its expected failure became a pass, and it also demands the reason and the concern, so it is stricter.

## One job for a waiting copy, large VMs, and the weekend
*2027-01-08* Each verdict is by a model that did not write the change.

**The handover**
- `command_falls_into_a_gap_of_libvirt early`: accepted as a replacement. The call that it held no longer exists. Four loops now try from before the copy starts until after the abort, and a change that is saved in a file no longer passes.
- The same file's `suspend`: accepted. Its verdict is the same. Its scene gained a restart of libvirtd, since only then does a destination make the call that it holds. An unchanged test covers the path without one.
- `test_no_change_gets_in_with_a_claim_that_fails`: accepted, and stricter. In the same scene the change must now fail.
- `test_a_waiting_copy_confirms_no_suspend_even_as_it_starts`: accepted. Every suspend must still fail. Only the last one's text differs, since it now waits for the job.
- `test_more_copies_wait_than_libvirtd_has_workers`: accepted. Three copies still wait on two workers, each must show a job, and each must arrive. Only the job's direction differs.
- `test_a_virsh_resume_that_lands_in_the_load_leaves_the_vm_running`: accepted. Both commands must still reach libvirt within the blocked Load, and the later checks are the same. It no longer reaches the library's refusal of an early `cont`, which `SparedCopy.NoCommandThatCouldRunItReachesQemuBeforeTheLoad` now tests.
- `test_a_vm_moves_between_hosts_that_force_tls_on_libvirts_migrations`: accepted, and stricter. The hosts have no certificates, and a suspend must work after each move.
- `destroy_in_the_stop_loses_the_definition`, both forms: accepted. Their code is unchanged, and they must now pass.

**Large VMs and devices**
- EveryReasonIsGivenAtOnce and test_what_cannot_move...: an NVDIMM stands for the lifted refusal of huge pages, with as many reasons in the same order, so both are as strict.
- MemoryIsReadInLibvirtsUnits: odd sizes are accepted on purpose; the rounding is asserted, and two other bad inputs are refused, so it is as strict.
- binding_test.cc: its checks of lists, of room and of a binding across mappings are in Regions.* and Nodes.*, as strictly.
- disk_grown_in_mid_move_refuses_writes and move_undefines_a_vm_that_is_being_saved: the hold point `prepare` holds the same prepared move that the command held, with the same limits and checks.
- `test_a_tpms_state_outlasts_a_vm_that_dies_in_its_handover` was wrong: its destination could not fail to load, so it passed only by a race. Its replacement kills both copies, demands that the move did not complete, and waits until libvirt has dropped the domain. That is stricter.
- `test_a_destination_gives_each_pinned_vcpu_a_cpu_of_its_own`: its VMs shared a CPU on one source, which now means that they share on purpose. Each now starts alone, every assertion stays, and two sharers are added. That is as strict.
- `test_the_packages_rights_are_enough_and_its_disk_must_outlast_the_old_libvirt` backdates libvirt's status file, since a VM that has just started now waits five minutes on purpose. Its assertions and limits are the same.

**Rolls.** P69 and P84 changed on purpose.
- `Losses.OneStopsNothingIfTheRollHasTouchedNeitherTheGuestNorItsHost`: sound. The scene is the same, the outcome follows the new P69, and it now also demands that the guest is named and shown as lost.
- `Blames.ANewLeaderNamesARacksOutageUnlessTheHostHadFallenSilentAlone`: sound. It keeps its scene and its 400 s, only the whole rack's case changed, by P84, and a host that fell silent alone still halts the roll with the blame.
- `test_a_guest_that_was_wrongly_presumed_lost_still_counts_when_it_dies`: the outcome follows the new P69, but it no longer shows that such a guest is counted. `Losses.AGuestThatWasWronglyPresumedLostHaltsTheRollWhenItDiesOnThePatch` now checks that count.
- `test_a_host_on_which_guests_die_gets_no_more_though_the_roll_tolerates_it`: sound. It still demands three lost guests and that their host gets no more; only the job's count changed, by P69.
- `test_no_other_guest_goes_to_a_patch_that_is_in_doubt`: as strict. It could pick a guest that was already moving, and now picks one on an idle unpatched host. Its assertions and limits are the same.

**The transport and the passes**
- `PacerRate.AFastFlowIsNotPacedUntilItMeetsAQueue`: accepted in part. Its first check pinned the lift. Its second, that a fast flow yields within 8 ms, still holds, and is back in the same scene as `AFastFlowYieldsAsSoonAsItMeetsAQueue`.
- `PacerRate.OnAFullLinkLiftsBecomeRare`: accepted. It only counted lifts, and there are none.
- `PacerRate.ALiftedFlowKeepsToTheHostsLink`: its replacement has a tighter limit, but on 4 Gbit/s in place of 25. The old test passes unchanged, so it is back as `AFastFlowKeepsToTheHostsLink`.
- The lab's `virsh()` and SIGPIPE: accepted. A virsh that a signal killed confirmed nothing to its user, so it must not count as a success. Every other answer is as before, and no scene or limit changed.
- digests_test.cc, fixture `Sweeps`: its guest now reports only unprotected pages, as a real one does. The older tests keep their scenes and expected outcomes, and are as strict.
- write_tracker_test.cc and the fixture `WithDigests`: only the form of a call changed, from a range to a list of one.
- bench/targets.py: the yardstick "0.2" is renamed "0.3", and no existing limit changed.
- The simulator's agent left the fallback network only on a draw of 10% at each tick, and with the seed 77100084 it lost 101 in a row. It now also returns after 6 s. A real agent tries every second, so the model is still harsher than the product. It draws the same numbers, and no check or limit changed.

## Proven losses, restarted VMs, and the check of the promises
- `restore_doubts_a_proven_loss`: accepted. Its script is unchanged, and it must now pass.
- `Restored.ALossInTheBackupIsInDoubtOnlyUntilEveryHostIsHeard`: accepted. Its assertions are the same, on a record as 0.3 wrote it. Its old scene is `ALossThatItsHostReportedStaysALoss`, whose new outcome is what P30 always demanded.
- `ended_vm_is_said_to_be_enrolled`: accepted. Its scene and limits are the same, and the outcome changed on purpose. It still fails if the command succeeds while no host waits for the domain, and it now also demands that the VM starts.
- decisions_test.cc, placement_test.cc, move_test.cc and event_log_test.cc: accepted. Each old case keeps its scene and its assertions.
- P72's rule on repeated patches: accepted. The row always let a new leader repeat a run, and a rise of that cell's term shows one. With no status answer on either side, the term excuses nothing. As before, the rule can't tell whether that leader had seen the run end.
- The rules of P159 and P169 judge only the runs that began under their own store: accepted. Earlier runs are judged under the earlier store.
- The mutant `late-start`: accepted. Its edit is the same, and the unit test that must catch it must first pass on sound code. The simulator still misses this bug, and the table says so.
- The mutant `no-resync`: accepted. It makes the same mistake in both places that now ask about the resync. The mutant `never-asks-again` only follows a new name.
- The scenarios' scheduler: accepted. No scenario, seed or limit changed, cores and memory are still rationed, and the largest still run alone. Small scenarios may now run beside middling ones, which is no easier.

## Flushes, and QEMU 10
- `tpm_is_erased_before_it_is_flushed`: accepted. Its script is unchanged, and it must now pass. It sees only that a flush was begun, so test_arrival_flush.py shows that the move waits for it.
- `BlocksTest.RefusesAVersionThatIsNotQualified`: accepted. QEMU 10.0 was qualified on purpose, and the very next version is still refused by name.
- test_stock_hosts.py: accepted. The test of QEMU 10's disks has the same scene and assertions, and that of `prepare-libvirt` only gained two.
- tests/stock's evacuation: accepted, from reading. Its cut, limits and checks are the same, and it now also demands that the guest booted only once. Its search for AppArmor's refusals leaves out the one that the rig itself provokes.
- `after_move_command_is_never_run` (B52): accepted, from reading. It waited for as many after-move runs as before-move runs, a count that only passes through zero when a new leader repeats some. It now demands a run for each of the 44 guests by name, which a repeat can't satisfy for another guest. Its scene and its 35 s are the same.
- `test_so_does_a_second_reboot_of_which_libvirt_makes_no_note`: accepted, from reading. It waits for the same reason, and no longer fails if a slow libvirt gives another first. Without the fix, that reason never comes.

## The first fixes after 0.4
Independent checks, by models, read the changes up to `8eab621`. They found these **weaker or narrower**, and each is still to be made good:
- `rebooted_host_forgets_its_cordon uncordon` accepts a closed host, since a host that was down during a restore is now cordoned. It no longer checks P127 for such a host. Its form `uncordon old_disks` now does.
- Two tests of `SilentRacks` need two canaries, and P166 gained an exception. That is a trade for P70: no second canary is taken while the first one's rack is silent.
- The simulator's patch command always says that no reboot is pending, so no seed reaches a silent run or its repeat.
- `late_level_file_fails_a_sound_host` lost its silent command, which was its trigger.
- soak_test.cc allows cordoned hosts 9 soaks and not 5, since they now soak one after another. Its count of patched hosts is stricter.
- The lab's Linux guests had fixed UUIDs for a while, so the chaos runs made no namesake. They are random again, since [the planner knows of those](bugs/libvirt-dry-run-misses-a-namesake.md).
- The guest of tests/stock has `svm` off, so it never meets the fallback to post-copy.

These were accepted:
- `overcommit` in `storm-giants`, `GIANT` and three tests of test_short_of_memory.py. Limits, seeds and assertions are the same, and a variant with the default was added.
- The line `ferry: no reboot is pending` in the tests' patch commands. Together they hid `upgrade_fails_a_roll_that_0_4_began`, which now has its own case.
- The counts of lost guests in put_off_test.cc, weekend_test.cc, test_rolls.py and test_bad_patches.py, which follow P60.
- The changes to test_package.py, test_status.py, night.test.ts, patch_end_test.cc and rolls_test.cc, and `count-vms` in the lab.

Another such check read the changes from there to `fc6f244`. These are **weaker or narrower** too:
- `running_job_forgets_its_finished_cells` and `failed_job_is_announced_as_completed` no longer set their scene, since no part of a job completes or fails before the others. A cancelled part still ends early, and may give a new scene. For the same reason test_events.py no longer sees a `part_completed` before a restart.
- `Jobs.ALatePartStartsNothing...` now always hears that the other part is through.

It accepted the changes to ledger_test.cc, the fuzzer `forwarding` and pages.test.ts. `unlisted_canary_does_not_halt_its_roll` and `retried_while_away_is_patched_beside_another` no longer expect a patch beside a skipped host's running command, which was a bug.

## A move just after a revert
`test_a_move_that_has_begun_fails_after_a_revert` failed once at `ff29fdf`: the source refused its last move before any offer. A look that falls inside a revert finds an obstacle, which is reported until the next look.
That showed in 2 of 36 probes, for 0.6 and 0.7 s. The test ordered its move at once, as no leader would. It and its twin now wait for the VM to be movable.
An independent check, by a model, found the test wrong, and a first draft too lenient, since that waited for up to 180 s. The limit is now a leader's own 5 s, as it proposed.

## The next fixes after 0.4
An independent check, by a model, read the changes to old tests since `356897d`. It ran nothing.

These are **weaker or narrower**, and each is still to be made good:
- `restore_erases_a_reported_loss` now waits up to 10 s for the host to have noted the death before the store is lost. Nobody declared that, and it applies to the three old forms too, which were not wrong. It skips the moment in which a guest is shown as `lost` and only the store knows. The old forms should not wait. `leaving` needs a form that loses the store before the host is told, as an expected failure if need be.
- The audit's `patches_are_safe_and_come_once` was wrong to forbid a second patch after a `retry`. But any retry that was not refused now excuses one, even an unanswered one, and the audit retries every host that a roll calls failed. So a roll that fails a sound host and patches it again now passes. The excuse should also need a fault or a failed command on that host since its last run.
- `full_memory_folder_is_blamed_on_the_disks` demands the true reason and a whole store, which is stricter. But it watched for "disks are gone" for 40 s, and now stops as soon as the tmpfs is named, even by one member while the others go on. It should write until the majority is lost, and watch for the whole 40 s.
- `test_a_controller_never_takes_one_members_word` follows P128 on purpose. But the old test also saw a working leader give up its cell for want of a second word, and lead again without a restart. The new one should cut a leader off from two members, and then heal the cut.
- `Forecast.CellsThatShareABudgetStillWaitForTheCanary` now has three canaries, since cells wait for more proofs on purpose. No test of the forecast has a budget with the default canary, or counts the added rounds. The old scene should come back with its new figure.
- P140 now covers the disks and backups of 0.4, but its tests still run only 0.3.

These were accepted:
- `test_it_is_lost_and_gets_no_zeros_if_its_old_qemu_and_its_keeper_die_while_it_is_split` has the same assertions. Its old scene is `enrolled_vm_dies_with_its_old_qemu`, where the VM must now survive. test_enrolled_disks.py kills every keeper, as there are now several.
- `Rolls.ARollGoesNoWiderThanItsWindowNeeds` and `election_shortens_the_longest_patch` give a patch deadline that fits their window, as the stricter P62 demands. Their windows and assertions are the same, and the old bug would still fail the second. That one now has 5 s, not 10, to begin its first patch.
- `Losses.AHostThatFailsForOneStaysClosedThoughTheRollToleratesIt` waits 1 s before the kill. It counted on the source having freed the guest's image, which depended on the seed. Its seed and assertions are the same.
- `test_a_host_boots_with_the_outcome_of_an_earlier_guest_of_that_name` expects its host to be cordoned, on purpose, and uncordons it. The old outcome still arrives while the new guest is split.
- `hung_process_blocks_a_restarted_destination` gives the guest 30 s to run on, not 60. `restarted_libvirtd_kills_an_enrolled_vm` also sees a death after which libvirt forgot the domain. Both are stricter.
- The rule of P30 excuses only some of the power cuts that it did, and nothing new. P128 lost its exception.
- The lab's agents, and one agent.toml in test_real_vm_hosts.py, allow `root-qemu`, since a sandbox has no other user. `missing_guard_fails_open root` tests the default.
- The model hosts say that they restart VMs, as a real agent does. `vm_started_again_on_an_older_agent` covers one that does not.
- tests/stock's enrolment waited for a wrong guess that a sound VM may be rebooting, and now forbids it. Its new step `nest` gives a guest `svm`.
- `canary_is_discarded_as_its_guest_arrives`, `roll_with_to_hosts_never_soaks`, `rehearsal_ignores_the_canary`, test_bad_patches.py and the reproducers' `boot` leave out a key that they sent empty, which the API now refuses. Their scenes are the same.
- host_keys_test.cc sets the revoked key directly, since another class now reads the file. The fixtures of outbox_test.cc and cell_records_test.cc changed, and no check did.
- These only gained checks or forms, and the old ones are as they were: `NewStores.LeaveClosedAHostThatNoLeaderReachedInItsBoot`, test_package.py, `failed_flush_outlasts_its_source`, `host_without_landlock_draws_every_guest`, `panic_at_the_stop_is_hidden`, `reload_clears_a_failing_webhook`, `safe_answer_of_the_boot_before`, `restored_roll_blames_a_planned_reboot` and `rebooted_host_forgets_its_cordon`.
- `HostRecords.ARecordFromMidRollComesBackWhole` has more fields.

Three later changes have not been checked: the scene of `returning_controller_clears_a_loss`, and the commits "Let a backup that wins the race stand for an enrolled VM's long job" and "Let a learner that lacks memory try again soon".

## The tests of rolls, made good
- `late_level_file_fails_a_sound_host silent` has the silent command again.
- `SilentRacks.TheRestOfTheFleetIsPatchedOnceTheOnlyCanaryHasPassed` has one canary again, with and without an election. With a flapping rack it showed [a bug](bugs/rolls-flapping-rack-loses-its-witness.md). P166 keeps its exception, which P70 demands.
- soak_test.cc demands seven soaks of cordoned hosts, neither more nor fewer.
- `Forecast.OneCanaryOpensOnlyOneMoreCell` has a budget with the default canary again, and counts the added round.

## What has become of the weaker tests
| test | today |
| --- | --- |
| the audit's `patches_are_safe_and_come_once` | Made good. A retry excuses a second patch only after a fault or a failed command on that host. The old rule passes the new tampering `a_sound_host_is_retried_and_patched_again`. Five fresh runs of `--drills` and five of `--rolls` held, and one needed the excuse. |
| `restore_erases_a_reported_loss` | Made good. The old forms do not wait, and `leaving untold` loses the store first. |
| `full_memory_folder_is_blamed_on_the_disks` | Made good. It fills every member, and watches for all 40 s. |
| `test_a_controller_never_takes_one_members_word` | Made good. It cuts a leader off from its second member, and heals the cut. |
| P140 | Made good. test_store_releases.py and test_upgrade.py run 0.4 too. |
| tests/stock | Made good by its step `nest`, which had not run when this was written. |
| `Jobs.ALatePartStartsNothing...` | Made good by `Jobs.ALatePartMovesItsGuestWhileTheOthersAreStillAtWork`. |
| `running_job_forgets_its_finished_cells` | Its form `cancelled` has a part that ends early again. It was not run against the old bug. |
| test_events.py | Made good by `test_a_part_that_ended_before_a_restart_is_not_announced_again`. |
| `rebooted_host_forgets_its_cordon uncordon` | Its form `uncordon old_disks` checks what it lost. |
| `failed_job_is_announced_as_completed` | **Still narrower.** No part can fail before the others, and 0.3 announces a cancelled job rightly by itself. |
| the simulator's patch command | **Still narrower.** It always says that no reboot is pending. |

## A review of the tests changed with the fixes after 0.4
An independent check, by a model, read the changes, and ran nothing.

These are weaker or narrower:
- The simulator's digests now outlast their agent, on purpose. But every restart used to lose them, and now an empty table follows only an agent that had none. A real agent still loses them if its keeper dies too. Some simulated crashes should clear `digest_words`.
- `TheEnd.AGuestThatOwesAFlushOutlastsItsSourceAndGivesNoProof` checks only a flag, and no longer that no proof is given. The withholding moved to the host's report on purpose, but no unit test names `withholds_proof`, so it rests on reproducers with real VMs. A test of the host should demand a report with that flag and no proof.
- `source_called_dead_can_never_be_emptied` lets the evacuation wait for the only saved TPM, on purpose. But that wait is optional: if its reason never shows, the test passes without looking at the TPM, and allows 30 s, not 15. Except with `control`, it should demand the reason.
- The lab's `leftovers` must excuse the agent's new keeper, and rightly reports memory that it holds. But it excuses any number of keepers. It should excuse one, as it does for the lister of domains.
- `FullCells.AJobWhoseRehearsalFitsCompletes` has the same 200 seeds, and is stricter for four hosts. For six, its last wait may run up to 30 s past the old 300 s. That wait should be cut at `end`.

The last four have since been mended as proposed. The host's test is `AVmWhoseFilesAreNotOnThisDiskShowsNoProof`.

These were accepted:
- `black_hole_for_bulk_lanes_is_never_left` was wrong: its filter saw small segments joined into large packets. It keeps its 40 s, and the move must now also finish.
- `test_a_host_boots_with_the_outcome_of_an_earlier_guest_of_that_name` was wrong to take any entry of the folder for a saved outcome. It waits for a file, and its assertions are the same.
- `hung_data_disk_strands_a_real_vm destination` expects a refusal, on purpose, where it expected a completed move. The refusal must name the disk, and the VM must never stop. That form was not in the suite before, and the source's form is the same.
- test_short_of_memory.py expects a sparse guest to take all of its room on a small tmpfs without overcommit, on purpose. Its sizes are still exact. Touched zeros are checked in two other settings, and their old scene has a test of its own.
- `guest_that_hung_as_its_move_ended_never_runs` and `restart_refuses_a_whole_guest_under_yama` kill the new keeper too, which keeps their old scenes.
- `one_lost_disk_is_called_a_majority` knows the advice to recover whatever its reason. `moved_members_never_form_a_store` also checks that the store is whole. `full_memory_folder_is_blamed_on_the_disks` watches for all 40 s, and wants the tmpfs named twice. `test_a_controller_never_takes_one_members_word` adds a cut and its healing. All are stricter.
- `test_a_fault_in_the_precopy_stalls_nobody_and_repeats_nothing` lost its excuse for a source's crash, and the scenarios lost theirs for a crawl and a late resume. Reproducers of fixed bugs must now pass, and no case that had to pass was marked open.
- The audit's `patches_are_safe_and_come_once` excuses a retry only after a fault or a failed command. A refused retry still excuses nothing.
- The rules of the promises excuse less. An unanswered request may not act after a later write. A guest must survive its old process and that agent, and its source's power cut once it has every page. P10 now also judges the guests that it left to P11.
- `HostRecords.ARecordFromMidRollComesBackWhole` has `untimed_pages` for a field that is gone. The mutant `changed-page-called-unchanged` follows its line of code.
- These only gained forms or checks, and the old ones are as they were: `black_hole_on_a_thin_link`, `late_level_file_fails_a_sound_host`, `patch_host_reads_two_boot_ids`, `restart_forgets_a_booting_guests_memory`, `running_job_forgets_its_finished_cells`, `starved_agents_resume_late`, vm_processes_test.cc, test_store_releases.py and test_upgrade.py. `restore_erases_a_reported_loss` also waits in fewer forms, which is stricter.
- The model hosts, the dashboard's stage and the store's rig gained options with the old defaults. The agents' rig prints a sanitizer's report, and fails as before.
- `init_stops_updating_a_client_file old` demanded that `ferry init` drop a deleted controller's address from a list of 0.4. Nothing tells that from an address which the operator added, so it contradicted `init_drops_an_added_controller`. It still demands the exact list, with the new controller, and now also that the kept address is named.
- `withheld_proof_is_shown_too_soon off` no longer passes on a refused enrolment. It also starts the VM, evacuates its first host, and wants the TPM's state kept. `dead_keeper_lets_a_change_in` only gained a form. The relay of libvirt's calls now passes descriptors on, and ends without a traceback when its libvirtd does.

## A host is listed once
*2027-01-09* Four scenes waited for the fleet's list to show a host in two cells, which [it no longer does](bugs/cells-host-between-cells.md). They now ask each cell for its own list, through `cells_with`. Their verdicts are unchanged.
They are `cordon_is_lost_while_files_differ`, `cordon_is_lost_while_a_cell_is_merged`, `slip_in_one_file_loses_a_later_cordon` and `slip_in_hosts_file_brings_back_an_old_verdict`.
An independent check, by a model, found that 13 scenes which wait for a host to be in one cell alone had so become weaker. They now use `cells_with` too. The recorder's `wrong_cell` still reads the fleet's list.
## The simulator's limit for a slow source, and its check of empty soaks
Both replacements await an independent check.

- **A slow source.** Its limit had been raised from 1.5 to 3 times one copy of the data. The ten seeds of that time no longer give the same runs, so 500 grey seeds were run, of which 103 had a slow source. Fifteen took over 1.5, and at most 2.46. All fifteen had guests that write. There were two causes, and both were the test's.
  - The simulated bulk lanes did not tell of bytes in mid-frame, as the agent's do. So moves paused for silence, up to 28 times, and some were given up. In a grey run they now do, and none of the 103 paused. That was also the trouble of seed 910000054.
  - Nine still took 1.52 to 1.93. Their guests write 10% of their accesses, one in every 9 to 30 ms, while a page takes 70 to 200 ms to send. A page that is written after its copy must cross again, in any pre-copy.

  So the limit is 1.5 again, plus the time of one page for each page that the guests wrote. That is the old limit for guests that write nothing, and never more than 2.5.
- **An empty soak** was allowed only while no guest waited. Jobs now have `--to-hosts` and guests have policies, so it is allowed while no waiting or moving guest may go to that host. In a run without those it demands the same.
- Three in ten crashes of an agent now clear its digests, as the review above asked.
## One kind of hardware at a time
`Rolls.EachKindOfHardwareHasItsOwnCanaryAndWidensOnlyOnProvenHosts` expected two kinds' canaries at once, which [breaks P70](bugs/rolls-each-kind-has-a-canary-at-once.md).
It has the same fleet and times, and now expects exactly 1, 4 and 11 patched hosts, where it expected 2 and 6.

## A review of the tests changed with the fixes of cells, rolls and real VMs
An independent check, by a model, read the changes, and ran nothing.
It compared them with `28729a6`. No time limit of an old case was widened, and no case that passed there is now marked `open`.

These are weaker or narrower:
- Q88 has a new excuse: a lone rack that had an outage before it was patched may now flap for ever without halting the roll. So firmware that makes only that rack flap is never caught. [The bug's note](bugs/rolls-faulty-switch-halts-a-roll-later.md) owns this cost, but it is a promise that was loosened. The smallest mend is to end the excuse at `--patch-deadline-s`, or else to list it among the known limits.
- The fleet's list now shows a host once, so a wait for a host "to be in one cell alone" that reads this list can no longer see a second cell that keeps it. Those waits should use `cells_with`. They are in `cordon_is_lost_while_files_differ`, `cordon_is_lost_while_a_cell_is_merged`, `cordon_stays_in_the_old_cell`, `labels_stay_in_the_old_cell`, `failed_patch_stays_in_the_old_cell`, `retried_failure_stays_in_the_old_cell`, `host_changes_cell_and_orders_are_lost`, `old_death_returns_with_a_host`, `retired_host_is_never_heard_in_another_cell`, `repeated_uncordon_opens_a_host_in_its_new_cell`, `slip_in_hosts_file_erases_a_cordon`, `slip_in_hosts_file_gives_a_name_twice` and `unlisted_host_brings_back_old_guests`. The recorder's `wrong_cell` should ask each cell too.
- When the second rule for withdrawals was undone, four cases became `open` again, as they were at `28729a6`. The newer `restart_lets_a_withdrawn_token_back` was deleted, though its token still gets back in. It should stay as an open case, with its first refusal as a verdict and not an assertion, so that the next attempt must pass it.

These new scripts depend on the machine's speed, and could fail now and then:
- `enrolment_that_worked_exits_with_1` freezes an agent, and then asserts that its guest is still `creating` after another domain has been enrolled. That races with the host being called silent, and more so now that an enrolment first asks each host for a fresh census. It should hold that enrolment while the agent stays in touch.
- `faulty_switch_halts_a_roll_later` has a patience of 15 s, and `hold_for_a_pilot_never_ends` has one of 5 s for a first roll that must complete. A slow return of a host can use up either.
- `slow_last_source_halts_a_roll` and `slow_uplink_fails_a_sound_host` need sound paths to measure as quick, which a starved machine may not give.
- `merge_clears_a_bad_patch` and `future_date_undoes_later_withdrawals` sleep for 2 or 3 s where they should wait for a state.
- `migrated_domain_is_called_lost namesake` allows 3 s for the verdict. `guest_returns_from_deletion_unannounced`, `cordon_in_the_new_cell_admits_a_guest uncordon` and `enrolment_keeps_a_passing_refusal` allow about 5 s for what must happen.

These were accepted:
- `Rolls.EachKindOfHardwareHasItsOwnCanaryAndWidensOnlyOnProvenHosts` expected two canaries at once, against P70. It has three exact counts where it had two.
- `member_needs_more_than_four_databases` was wrong to hold every member against the first one's database. Its limit and workload are the same, and a checkpoint must now also cover what was written. Its note reports four runs in 24 under heavy load whose store was not whole in time, which is unexplained.
- `init_stops_updating_a_client_file old` contradicted another case. It still demands the exact list, and now also the warning.
- The four scenes that ask each cell through `cells_with` keep their verdicts.
- night.test.ts was wrong to take the first lost guest for the split one. It now demands exactly one lost move. Its slow uplink and the test guest's record in /dev/shm change no assertion.
- `withheld_proof_is_shown_too_soon off`, `source_called_dead_can_never_be_emptied`, `init_drops_an_added_controller`, `repeated_uncordon_opens_a_host_in_its_new_cell`, the lab's `leftovers` and the last wait of `FullCells` are stricter.
- The recorder, the rules and their lies gained enrolments, and judge created guests as before. The libvirt relay now also passes files.
- `dead_keeper_lets_a_change_in` waits longer, and is `open`, only in its new form `agent`. The other scripts and unit tests only gained forms, cases or comments.

Afterwards Q88 got its old words back, and that excuse became a known issue. The waits for one cell alone now ask each cell, in the scripts and in the recorder. Those edits have had no further review.
`enrolment_that_worked_exits_with_1` now holds the command and not a host. It fails on the old programs, and passed ten runs. The waits of 3 and 5 s for a verdict or an event were made patient.

## Stand-ins for `find`
`patch-host` now looks in `/boot`. So `test_the_example_patch_command_is_safe_to_repeat` and `patch_host_succeeds_without_its_mirror` got a `find` that prints nothing, and don't depend on the machine that runs them. Their assertions are the same.
## A flapping rack's excuse ends at the patch's deadline
`FaultySwitches.OneThatFailedBeforeItsRackWasPatchedHaltsNoRollAfterwards` had a rack flap for 1,300 s under a deadline of 900 s, and demanded that the roll never halt. That was [the bug](bugs/rolls-faulty-switch-halts-a-roll-later.md) itself.
It keeps its outages, and its deadline is now as long as they last: 800 s in one form and 1,300 s in the other. `OneIsNoExcuseForLongerThanThePatchDeadline` keeps the old 900 s, and demands the halt then.

## A review of the tests changed with the fixes for late hosts and failing disks
Independent checks, by models, read these and accepted them: the test of faulty switches, the stand-ins for `find`, [the scenes that take a core](bugs/suite-scenes-share-a-core.md), [the wait after a reload](bugs/suite-api-test-races-with-a-reload.md), and the wait for the firmware's shell in `uefi_disk_fails_in_a_move`.
Five other tests of `patch-host` still read the machine's own `/boot`, so a kernel that was installed since the boot would change their course.

These are weaker than they should be:
- `arrived_vm_that_powers_off_stays_asleep` had to pass, and [one line of its plain form](bugs/libvirt-arrived-vm-stays-asleep.md) is now an expected failure. That has had no review.
- `slow_uplink_fails_a_sound_host` and its form `source` pass now, and are still marked `open`.

## The rule for P19 judges slow answers
`terms_rise` ignored the leader's name in every answer that took 0.1 s or more, which hid [a bug](bugs/status-pairs-a-new-leader-with-an-old-term.md).
It now does so only for a controller that may run an earlier release, so it judges all that it did before, and more.

**Independent review: as strict, and stricter.** An answer is now excused only if it was slow *and* its controller may be old, which is a subset of the old excuse, and the rest of the rule is unchanged.
Only a mixed run records releases, so other runs excuse nothing. A real record (seed 69, 169 answers, 10 of them slow) passed the rule, and both of its lies were caught.

## Mixed fleets run the last programs of 0.4
0.3 and 0.4.0 no longer run beside these programs, and CI builds only `3ba5b251`. Every test that ran one of those two now runs `3ba5b251` in its place, with the same assertions, except as listed here.
Where a script's bug needed something that only the older release lacked, the script now shows only that the two releases work together. The code that reads what 0.4.0 stored is still there.

| the check | what changed |
| --- | --- |
| five tests in `test_upgrade` and `test_store_releases` | they ran once with 0.3 and once with 0.4.0, and now run once. The patch commands of `test_upgrade` now print that no reboot is pending, as the previous release demands |
| `test_a_limit_on_a_racks_hosts_is_kept_or_refused...` | it still demands that the limit is kept after going back. Both releases have that key, so each must now accept it. The refusals of `uid`, and of a roll with no level, are demanded by `test_a_request_is_refused_while_any_controller_lacks_its_feature`, beside a heartbeat with no features |
| `test_a_source_of_the_last_release_is_reached_past_a_third_host...` | 0.3 forwarded nothing. The older third host must now carry the pages itself |
| `test_a_guest_moves_to_and_from_the_last_release_by_post_copy` | both moves must now be whole |
| `test_under_an_agent_of_the_previous_release_the_stop_counts_as_the_commit` | the same scene now demands what it does of today's agent: the VM ends, and stays defined only on its source |
| `test_a_vm_of_the_previous_release_gets_its_lease...` | it no longer suspends and resumes the VM to give it a lease |
| `test_going_back_is_refused_while_a_guest_needs_this_release` | going back to 0.3 must be refused with guests or without, and going back to 0.4 must work. The checks of 0.3's settings went with their code, and so did one line on `needs-0.4` in `test_large_vms` |
| `going_back_leaves_a_host_without_its_agent`, `enrolment_that_outlasts_a_downgrade_never_moves` | they passed if the package refused. They must now go back, and finish the move |
| `recover_ignores_a_disk_set_aside` | it makes the members unchecked by removing their digests, and asserts that the disk was set aside |
| `accepted_roll_begins_no_patch upgraded`, `upgrade_fails_a_roll_that_0_4_began` | no program here accepts such a roll, so each edits the stored one into the form that 0.4.0 wrote. Their verdicts are the same |
| `label_is_called_saved_too_soon` | an agent of 0.4.0 made it end early, at `only_in_store`. It now reaches its restore, whose call had a slip that no run had met |
| the rules of `./dev promises` | all eleven excuses for a `mixed` fleet are gone |
| `HostsDownInARack.TheShareThatRelease3ReadsIsWithinTheLimit` | nothing writes that form now. The test builds it, and demands the same readings |
| `PatchEnd.AnAgentOfRelease3IsWaitedForUntilItRestarts`, `test_an_agent_tells_what_a_vm_of_the_last_release_has_left_behind` | deleted with their subjects, an agent and a `ferry-qemu` of 0.3 |

**An independent check, by a model,** compared what each stage collects before and after, read each change, and ran the 36 reproducers that are marked `previous` and the mixed tests of the stage `parallel` once.
No test vanished but those in the table, and each row is as strict as it was, or went with its subject. `enrolment_that_outlasts_a_downgrade_never_moves` still passes if libvirt refuses the start, as it did.
But six scripts that the table does not name had become weaker. `3ba5b251` lacks the flaws that they needed, and we were wrong to think that unit tests covered the code which makes up for those.

| the script | what now demands its verdict |
| --- | --- |
| `canary_cancelled_under_0_4_is_trusted`, `canary_proven_under_0_4_stays_untried`, `roll_resumed_under_0_4_is_held_for_ever`, `upgrade_clears_a_bad_patch` | one test each in `older_leaders_test.cc`, on records as 0.4.0 left them. All four fail if `update_harm` and `update_untried_levels` do nothing |
| `agent_back_from_0_4_reports_a_false_death` | the script itself, which now leaves the agent's notes as 0.4.0 did. It finds the false death if their sign stays |
| `vm_started_again_on_an_older_agent` | `StoppedVm.IsNotStartedAgainByAnAgentThatLacksTheFeature` |

Two more are weaker, and stay so: `trial_changes_a_job_under_a_leader_of_0_4`, and the early end of `label_is_called_saved_too_soon`. Each needs a running program of 0.4.0, which may no longer run beside these.
So no test reaches the line of `try_fences` that passes over a leader without that feature.

## A crawl after a hybrid move's handover
`tests/lab/check/crawl.py` passed any stretch that ended after a hybrid move's handover, since the logged count left out pages that arrive again.
It now judges each stretch that begins after the handover, by the new count `pages_installed`. Every other stretch is judged as before, with the same limits.
The one stretch that spans the handover is still not judged.

**Independent check: it is stricter, and failed no sound run.** A stretch that was judged before is judged by the same count and limits, and one that was exempt is now judged or still exempt.
- A whole handover, or a guest with few pages left, logs no count after the stretch, so it is not judged. Nor is a stretch across an agent's restart, in which the count falls.
- Later passes of a pre-copy log no `progress`, so they are not judged, however many there are. That is a gap, and was one before.
- In `foul-weather`, the stretches after a handover had 10 times the least rate or more.
- By the code, two sound runs could fail, and neither was seen. A split guest may receive only zeros for 10 s, which `flowing` logs and does not count.
  And a destination that restarts after the handover logs `progress` again, which makes an earlier stretch of later passes count. That was so before the change.

## A saved VM's restore needs an enrolment again
The fix that let a host restore a saved VM by itself broke P97, and [was taken back](bugs/libvirt-saved-vm-cannot-be-restored.md) before any release. P97 has the words that it had in 0.4.

| the check | what changed |
| --- | --- |
| `saved_vm_cannot_be_restored` | it demands the same, and is an expected failure |
| its `file`, `reboot` and `enrolled` | they demanded that restore, and went with it. `twin`, `twin file` and `twin enrolled` demand that no second copy runs, and `deleted` that the memory outlasts a refusal |

**Independent check, by reading:** no case of a release changed, since all of these were new with that fix. The main form still demands the restore, and its failure is a known issue.

## Blocked vCPUs in the dashboard's night
`web/test/night.test.ts` demanded two blocked vCPUs behind its cut, which [is true only if the cut comes before half of the memory has arrived](bugs/suite-night-counts-a-vcpu-that-runs.md).
It now demands exactly one for each half that lacks a page, and at least one. So it demands two in every run that it could pass before. Its timing and workload are the same.

**Independent check, by reading: as strict.** The count must still equal an exact number, which is two whenever both vCPUs can be blocked.

## A late last list in a first move
The form `late_list` of `test_it_arrives_byte_for_byte` slowed QEMU's log, and in one run of three the list came in time all the same. It now takes down the link that carries the list.

**Independent check, by reading: as strict.** Only the way of setting the scene changed, and no assertion or limit.
## The modes of moves between stock hosts
`./dev stock` demanded post-copy for a guest with `svm`, and for a later move between hosts that are not qualified, or left that move out.
Those moves now [go by QEMU's dirty log](logged-moves.md), so it demands hybrid mode, and makes every move on both releases. Its cuts and its checks of the guest are the same.
## Four checks of VMs that can't move in hybrid mode
`test_hybrid_mode_is_refused_where_writes_cannot_be_tracked`, `test_on_an_old_kernel_a_move_that_names_no_mode_is_pure_postcopy_and_says_why`, `vm_that_can_run_vms_goes_by_hybrid` and `plan_forecasts_a_mode_that_a_vm_cannot_get` each need a VM whose writes nothing can track.
Where the installed QEMU is 10, their VMs had come to have [QEMU's dirty log](logged-moves.md). Each VM now has two vCPUs on two NUMA nodes, which no emulator's log serves. No assertion or limit changed.
## A move while the storage is full
`vm_that_arrives_with_a_disk_error_never_runs` gave `ferry migrate` 30 s to succeed while the storage was still full. If the destination reported the VM as stopped before the job ended, the job rightly waited for a cure, and the scene failed. It did so once, after a split of 1.1 s on a very busy machine.
The move must now complete within those 30 s, and the job must succeed once there is room. The check of the VM is the same.
## A snapshot between the pin and the lock
`snapshot_between_pin_and_lock` was expected to fail for a snapshot that took effect and yet failed. That check is now its case `answer`, as it was. The case with no argument demands that the definition's file names the overlay.
## A prepared move and an old store
`AParkedMoveThatWasCalledAbortedIsNotLetGoFromAnOldStore` demanded that a new leader aborts every prepared move, since the last might have called it aborted. It now demands that of a move that 0.4 planned.
For the others, `prepared_moves_test.cc` gives the move up, loses that write, and demands that it never completes if it was shown as aborted.
## The bound on later passes
[The rule for a handover](when-to-hand-over.md) changed P186 and Q6 on purpose, and two unit tests with them.
- `Passes.SendAtMostHalfOfTheDataAgain` keeps its steps and assertions, but its move is now in a hurry, where that bound still holds.
- `Passes.OneThatWasHinderedIsMadeAgainButNotForEver` demanded the stop after exactly three hindered passes. It now demands at least three, and the stop within the new bound. `InAHurryOneThatWasHinderedIsNotMadeAgain` and `Rule.EveryMoveEndsWithinItsBound` are new.

**The independent check** read both, and did not run them.
- The first is as strict for a move in a hurry. But no test now holds a real `Source` to the new bound while its passes gain: `Rule.EveryMoveEndsWithinItsBound` keeps its own count, and so misses a fault in `Precopy`'s.
- The second is **not as strict, and is not accepted.** The old check fixed the number of passes. The new one allows 3 to 14, so the old code passes it too. Time is fake there, so it should demand the exact number.
- The simulator's check of a slow source stays as it is. Seed 143 shows passes that gain nothing, so the rule must change.

**What followed.** Two new tests hold the real `Precopy` to an exact number of passes, and the old code gives three in both:
`Precopy.MakesAsManyHinderedPassesAsFitInEightTimesTheData` without digests, and `ExcusedPass.IsMadeAgainUntilTheSweepsHaveSentEightTimesTheData` with them.
`Passes.OneThatWasHinderedIsMadeAgainButNotForEver` stays beside them, to show that a `Source` tells the rule of an outage. It now demands exactly five passes, where the old code makes three.
Two new tests of the leader's turns failed at their first run, since they charged 5 ms for each packet of a few pages. They now charge 0.2 ms for each page, and demand the same counts.
`writers_share_a_narrow_uplink` demanded whole handovers of a fleet that had them turned off, and now asks for them. None of these three had ever passed.
## A restore that the leader allows
`saved_vm_cannot_be_restored deleted` needs a refused restore, which a restore with no enrolment no longer is. It now evacuates the host first, and demands all that it did.
The case with no argument, and `twin enrolled`, are no longer expected to fail. `enrolled plugged` and `file damaged` are new. Each case now waits, before its save, until the definition names `ferry-emulator`.
A model that did not write the first change has read it, and found it as strict.

## Operations that need an orchestrator
`test_the_tests_above_used_every_operation` leaves out `release`, `offer`, `approve` and `refuse`, which need a real VM. `orchestrator_is_not_asked` uses each, and holds its answer to the same schema.
The unit tests' model of a host no longer says "safe to reboot" while its census lists a domain, which no agent does.

## A review of the tests changed with the features of 0.5
An independent check, by a model, read every changed or deleted line of an existing test, scenario or checker since `3ba5b251`. It ran none of them. No scenario's file changed.

| the check | verdict |
| --- | --- |
| `AParkedMoveThatWasCalledAbortedIsNotLetGoFromAnOldStore` | As strict. It demands the same of a move that 0.4 planned. The three new tests that lose the abort's write each demand an exact state, and that an aborted move never moved its guest. |
| `Passes.OneThatWasHinderedIsMadeAgainButNotForEver`, and the two new tests of the bound | As strict, and now accepted. Each demands an exact count, which the old code misses. |
| `LeadersTurns`, `writers_share_a_narrow_uplink` | New with their feature, so nothing was lost. |
| `saved_vm_cannot_be_restored` | Stricter. Its new wait comes before the save, and fails if it runs out. Two expected failures must now pass. |
| `snapshot_between_pin_and_lock` | Stricter. The old verdict is the form `answer`, word for word, and the plain form is a new demand. |
| `test_the_tests_above_used_every_operation` | As strict. The four operations that it leaves out are new, and `orchestrator_is_not_asked` validates a successful answer of each. |
| the unit tests' model of a host | Truer to the agent. No assertion changed with it. |
| `vm_that_arrives_with_a_disk_error_never_runs` | As strict, and the old form was wrong: P88 forbids a job to complete while its guest is sick. The move still has 30 s and the cure 15 s, and the job must then complete. |
| `refusal_lets_an_enrolment_be_repeated` | As strict, with another name that is refused. |
| four tests whose VM must move by post-copy, in `test_real_vms`, `test_linux_fleet`, `vm_that_can_run_vms_goes_by_hybrid` and `plan_forecasts_a_mode_that_a_vm_cannot_get` | As strict. Their VM now has two NUMA nodes, so that no log serves it, and their assertions are the same. They had not been listed here. |
| `second_move_of_a_grown_guest_crawls` | Its limits and workload are the same, but it now runs with no other test beside it, in the stage `rates`. It still finds its bug, which took minutes on an idle link. |
| the scheduler of scenarios, and the runner of many machines | Only the order of the runs and the waits after a job's time limit changed. Each run is judged as before. |
| the lab's client, which repeats a change that every controller refused as `busy` | As strict. Any other refusal or silence still goes to its caller. |
| the mutant `room-before-memory`, the count of a phone's links, the fuzzers, and the guest's tests | They follow the code, and demand the same or more. |
| `./dev stock` | Its moves are stricter, since none is left out. But **`nest` is weaker on a qualified host:** post-copy proved that the kernel's tracker was not used for a VM with `svm`, and hybrid mode does not. `vm_that_can_run_vms_goes_by_hybrid` and `test_logged_moves` still prove that, under emulation. `nest` now also demands that the VM offers QEMU's log, but it has not been run since. |
| `OutOfTurn.NoMessageFailsACheckAtAnyStepOfAMove` | As strict. It also sends the one new kind of message. |
| `test_local_disks` and `test_time_table` | Both are new with their features, and changed after their first runs. The first's guest writes a quarter as fast. The second's fault raced its job, and now comes before the first move. Its limits are the same, but each host now makes one move at a time, so it does not try moves that share a slow link. |
| the rules of `./dev promises` | The mend for P169 and the narrower excuse for P19 are sound. The excuse for P30 covered every loss after any declaration of death. It now needs a host that may have been live, or a store that went back. |

## A QEMU that outlives its `ferry-qemu`
`test_qemu_is_confined_and_ends_with_its_guest` demanded that a frozen QEMU at rest die with its `ferry-qemu`. That was [the bug](bugs/libvirt-crash-of-ferry-qemu-kills-its-vm.md).
It now demands the same in a handover, where promise 1 needs it, and of a QEMU that had been untied before.
An independent check, by a model, found it as strict for promise 1, with two gaps. It took the file `survivor` for the untying, which comes just after that, and now reads the pipe's flag. And nothing showed that an untied QEMU ends with its guest, which `crash_of_ferry_qemu_kills_its_vm deleted` now does.

## The alarm for a VM in two cells
`vm_runs_in_two_cells_unnoticed` was an expected failure that gave up after 10 s, twice what the alarm takes within a cell. Across cells it takes 5.3 to 6.1 s, in four tries at a load of 190, and no time is promised.
So the test now waits for the alarm for up to 60 s. It also demands that the alarm outlasts a controller's restart, and ends with the second copy.
**Checked independently:** it allows more time, but the old form only showed a missing alarm, and no document names a time. It is stricter in all else.

## A host that can't guard definitions
`test_an_agent_that_cannot_refuse_a_definition_hands_over_and_keeps_it` gave its host a risk, for [a fix that was then taken out](bugs/libvirt-unguarded-definition-is-lost.md).
**Checked independently:** the test is again just as it was.

## Cached files and checkpoints that now move
- `move_drops_checkpoints` demanded a refusal. It now demands that a checkpoint made after the offer aborts the move, and that two follow the VM there and back and serve an incremental backup.
  **Checked independently:** it is as strict. No checkpoint may be lost, as before, and libvirt refuses that backup if a bitmap is missing or inconsistent.
- Five checks that needed a refused disk use the mode `unsafe` in place of `writeback`, and demand what they did: two in `policy_test.cc`, one in `test_real_vm_hosts.py`, `dry_run_passes_a_refused_domain` and `local_disk_stops_a_roll`.
  **Checked independently:** only the mode has changed in each.
- `hot_plugged_disk_moves_with_its_cache` demanded the refusal of a plugged file that names no cache mode. Its first replacement demanded only that the file arrives with no cache. **The independent check found that weaker,** since nothing then showed the refusal of any other plugged disk.
  It now also plugs in a device that names no mode, and demands what the old test did: the VM is shown as unmovable for its cache, and its source refuses a move before any stop.
  `cached_disk_is_not_taken writeback slow back` holds a cached file to P98. **Checked independently:** that last form is as strict. It has both of the old assertions, with the same limit.
  The slow flush must end its move with that reason and no stall.

## A guest's rate of writing
Two tests in `move_meter_test.cc` expected a rate that counted stale copies as watched, which was [the bug](bugs/passes-outrunners-are-split-at-once.md). With the same counts they now expect exactly 111 and 17 pages a second, and not 100 and 10.
Two new ones compare the rate with a modelled guest's true one.
**Checked independently:** both are as strict, and their figures were worked out by hand: 100 / 0.9, and 10 / 0.5575. Writes from before the restart would still fail the second, with 1,811.

## The simulator's "fits nowhere", for a disk that outruns its link
The check objected to any job that gave up on a guest while a host had room. That is wrong for a guest whose disk has outrun two moves (seed 19162 of `--disks`, before real VMs had disks).
It now passes over such a guest only if two sources really ended their moves for that cause, one of them within ten minutes, and the job gives that reason.
**Checked independently:** it is as strict for every other guest. It counts any `GUEST_UNMOVABLE` of a move with disks, which is wider than that cause, but only the copy of disks gives the reason that it also demands.

## QEMU 10's log under KVM
One line of `migration_settings_test.cc` demanded that this log is used, and now demands that [it is not](bugs/libvirt-qemu-10-saves-a-vm-that-is-still-stopping.md). For the same reason, `./dev stock 13` expects post-copy in `nest`, and for the first move of `enrol`.
**Checked independently:** each is as exact as before, about the new behaviour, and Debian 12 must still move in hybrid mode. No test now makes a first move in hybrid mode under KVM on Debian 13, since the product makes none.

## Other old tests that changed with these
An independent check, by a model, read the other changed or deleted lines of old tests. None is less strict.

| what changed | verdict |
| --- | --- |
| four cases of `tests/bugs` are no longer expected to fail; `writers/flap.json` has a limit | Stricter. |
| `overload_is_never_refused`, `running_domain_is_not_taken`, the simulator's arriving disks | Stricter. Each only gains a demand. |
| `dropped_idle_disk_stops_a_vm_for_good`, `fresh_copy_undoes_a_withdrawal`, `saved_vm_cannot_be_restored` | As strict. Each gains a variant, and keeps its old scene. |
| `busy_guests_test.cc`, `disk_copies_test.cc`, `event_log_test.cc` | As strict. Their fixtures can do more, and no old assertion has changed. |
| `readiness_test.cc` | As strict. Only the text of a made-up reason has changed. |
| the lab's hosts to empty | As strict. It leaves out only hosts with a guest of the new `never_move`, which no old scenario sets. |
| Nova's rig asks for `block_migration: auto`, and not `false` | The assertions are the same, but no scene now sends `false`. |
| the recorder of `./dev promises` | As strict. Its new workload needs `local_files`. |
