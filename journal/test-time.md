# Making `./dev test` shorter without weakening it

*2027-01-04* What stands under "What we did not do" was only argued, and the orders of scenarios were compared by replaying the scheduler.

On 32 cores the whole suite took 1,120 s in CI, and more scenarios were coming. Most of its tests run real
processes against a clock, so the obvious cure, running everything at once, would buy time with flakiness.
The rule we took: **work that no clock watches may fight over the cores; timed work keeps cores of its own.**
`52fb76b` is the change, and its parent has the order that lost. The parts were timed once each, on a
machine that was doing other work.

| stage | before | now |
| --- | --- | --- |
| four builds (the release one is 865 core-seconds) and the model check | in turn, each ending on one or two busy cores | side by side |
| tests of whole fleets, 470 s in all | dealt out by file: 185 s, of which one file took 165 s | dealt out by test, to one worker for every 6 cores, not 8 |
| the browser's test, 70 s on about one core | alone | beside the fleets |
| scenarios | longest first, so the machine had to be drained for a wide one at the end | widest first |

The old order of scenarios had a worse fault than its length: it could spend the budget before reaching
`in-flight-2000`, which was then skipped. A large machine now has time for all of them.

**The result,** at `bca51cd`, with seven more scenarios and the audit's drills added: 950 s on a busy machine, of which
51 s installed packages, though the programs were already built.
Half of what is left is the scenarios.

## What we did not do
- **Run scenarios beside other stages, or more of them at once.** They judge rates and recovery times. The
  stage is bound by memory anyway: `in-flight-2000`, `storm-300`, `main-job` and `drain-rack` can't overlap.
- **Shorten faults, or run fewer seeds.** A long cut is there because TCP backs off with its length.
- **Build the sanitized agents less optimized.** They run timed tests too.

## The second round
Version 0.2's suite took 1,072 s on 32 cores, of which 611 s were scenarios and 191 s the `parallel` tests.

**Scenarios.** One of them seemed to wait 430 s for its turn, but that was only pytest reporting the results in another order than they ran.
The stage was bound by reserved cores: every scenario took at least four. Sampling 37 of them showed that those with little memory use 0.2 to 1.7 cores on average.
We replayed the scheduler on those durations, with estimates for the largest eleven, each varied by up to 20%:

| order | a small scenario reserves | the stage, s |
| --- | --- | --- |
| widest first, as before (611 s when really run) | 4 cores | 646 |
| those over a quarter of the machine first, and then the longest | 2 | 593 |
| those over 8 cores first, and then the longest | 2 | 618 |
| **by share of the machine × time** | 2 | **577** |

**The `parallel` tests** spent their last 47 s on a tenth of the tests, so the slow files now start first.

**Two cores** needed about an hour ([each stage](fresh-debian.md)). They now skip the tests marked `long`, and most scenarios, which gives 48 minutes.

| also considered | why not |
| --- | --- |
| a precompiled header | it saved 22% on a sample of 14 files, or two minutes, and needs special cases for ccache and clang-tidy |
| compiling unit tests with `-O0` | it saved 14 and 32% on two files, which is under a minute in all |
| a third test worker on two cores | the tests are timed, and it would add load beside them |

What is left is 20 minutes of `parallel` tests, two at a time, and 12 of compiling. Running a part of the 72 cases of `phases: kill` would save two minutes.

## The third round
*2027-01-05*

A limit of 12 minutes let a slowdown skip `storm-300` and stay green, and no scenario ran in hybrid mode. Now a machine of 16 cores has no limit, and
scenarios with faults run in both modes: 87 runs in place of 52. We replayed the scheduler on 34 measured durations, with estimates for the rest:

| | the stage, s |
| --- | --- |
| every scenario in both modes but the four largest, with the old reservations | 880 to 910 |
| `main-job` in one mode; the largest first | 810 to 840 |
| **and reservations of a third more than each was seen to use** | **700 to 750** |
| holding room for the next large one | no better |

The stage is bound by memory, at about 600 s.

**Running the tests of whole fleets beside the scenarios lost** (`e350a94c` has it). We reckoned that it would save three minutes, with 10 cores reserved for them, but
a reservation binds nothing while a storm boots 300 guests: the load average reached 140 on 32 cores. In the second such run the audit blamed a pre-copy for two
guests that made 145 and 137 accesses a second in place of 200, and a controller gave a 503. Beside the first, guests that were in no pre-copy made 135 to 178,
and the five pre-copies at other times made 200. No guest ran beside the second, and the controller's log is lost, so for those two the cause is only inferred.
The stages run one after another again, as in version 0.2. If either failure comes back there, it is Ferry's.

**Two scenarios failed in that run too,** and the suite kept none of their records. The lab now keeps those of every run that fails.
- `storm-300` never had its 300 moves in flight. We guessed at false pauses of pre-copies, which was wrong: it happened again in post-copy, and the cause was the planner.
  While 29 GiB are first touched on a busy machine, agents fall silent and some moves abort. A guest then shunned its destination for as long as any other host had room, even one
  with no free slot. The lab holds moves half way until all are in flight, so no slot came free. A guest now shuns a host for 20 s.
  The next run found a second cause: an abort that lost its race with the handover left the move counted as stalled, so no other move was planned between its two hosts.
- In `main-job` one guest was `failed` as it booted, since its host "no longer has the image". By reading, only [a change of leader](../docs/internals/fleet.md) gives that
  reason, though no record shows one. The lab now asks again if the leader has changed, as any client must.

## Rare failures of the tests of whole fleets
*2027-01-05*

One whole run takes half an hour and samples each audit once, so we repeated those files alone, several to a machine, and kept every failed record.

| the failure | how often | the cause |
| --- | --- | --- |
| a host that was called safe held guests | 2 drills of 39, and once in CI | the checker [misdated a boot](replaced-checks.md). Ferry had patched the host twice within 3 s, as it must after a change of leader |
| three moves under a ceiling of two | 1 plain audit of 9 | Ferry: [two cells used one turn](bugs-found.md#a-roll-took-silence-for-success) |
| a host was patched again after a restore | 1 drill | the backup called it failed; the checker allowed for that only by the clock |
| a planted wait was not caught | 1 plain audit | the run ended in the middle of a reboot |
| a pre-copy slowed its guest to 127 accesses a second | 1 drill, under a load average of 450 | the machine: guests in other cells, in no pre-copy, made as few as 115. The check is unchanged |
| a resume took 10.7 s, and another move crawled | 1 minute of chaos, under a load average of 600 to 800 | the machine: the lab took 8.7 s to end that fault, and the move resumed 2 s later. The crawl fell where the lab's sampler stood still, and was not traced. The checks are unchanged |

In all there were 77 plain audits, 86 drills, 82 rolls, 55 minutes of chaos and 42 runs of the API's, the CLI's or the controllers' tests. The last 85 of these, at `cd5ff09e`
and after every fix, all passed. That many can't rule out a failure in one run of a hundred.

In 26 drills on busy machines no pre-copied guest fell below its 200 accesses, and no operator waited more than 35 of the 90 s allowed.

**The plain audit always waits out its two minutes for calm.** An evacuated host now stays closed, so it is called safe after each reboot, and is rebooted again.
Ending that would shorten the stage by under a minute, since the drills take nearly as long, and we left it.

## Scenarios that starve their neighbours
*2027-01-05*

A whole run at `cd5ff09e` passed every stage but the scenarios, of which five of 89 failed.

| the failure | the cause |
| --- | --- |
| in `stale-streams`, a pre-copy crawled at 13 Mbit/s | Ferry. It had to wait for its turn just after it resumed, and the pacer took that wait for the link's speed. A wait is now left out, and no move waits within 10 s of a resume |
| in `storm-giants` and `storm-thin-resets`, pre-copies crawled for about 16 s | probably the machine. All their hosts slowed at once while their agents were idle, and the lab's own sampler stood still too |
| in `old-store-new-boot`, the lab could not start a new store | the lab: the old store had just recovered by itself |
| in `linux-every-phase`, one Linux guest never booted | its console was not kept, but [a bug in QEMU's emulator](bugs/suite-linux-never-boots.md) later did the same |

**Wrong guesses.** That the pacer collapses under jitter: in its model, 40 ms of it left 94% of the link in use. That busy cores are enough: twelve busy loops for each core slowed no move.
Letting a slow flow keep two segments in the queue, in place of one, failed the unit test of a calm crowd.

Sampling the machine in the next run showed bursts of that length. While a large scenario boots its guests or reserves their memory, all 32 cores spend 80 to 90% of
their time in the kernel, and even `ps` takes up to 14 s. The eight runs with 16 GiB of data or more were given the machine to themselves.

That was not enough. The next whole run, at `6a2bb694`, failed two of 89, and this time the samples show why. `storm-thinnest` crawled during a burst of 8 s, as two scenarios of 8 GiB
booted, and `busy-network` paused for silence during one of 10 s, as one of 12 GiB did. So scenarios over 4.5 GiB now run only beside each other, and the rest start a little apart.
With that, the 81 scenarios that don't run alone passed, in one run. The suite takes about 40 minutes, where 15 were wanted. The lasting cure is to fill a guest's memory on fewer cores. Pinning each scenario to its reserved cores was only argued: most reserve one core, and need several for moments.

## Counts under load
*2027-01-05*

CI had refused the suite twice. [The bugs' files](bugs/README.md) whose names begin with `suite` have the causes. These runs were made after those fixes, on 32 cores
at a load average of 50 to 200. Each new reproducer's count is in its bug's file.

| test | passed | |
| --- | --- | --- |
| `test_frozen_host[destination-HYBRID]` | 50 of 50 | |
| `test_a_hung_stream_delivers_its_frames_late[destination-POSTCOPY]` | 50 of 50 | |
| `test_no_start_restore_migration_or_reboot_of_a_host_runs_a_second_copy` | 49 of 50, and then 50 of 50 | the failure was [a new bug](bugs/libvirt-refusal-gives-no-reason.md), and the second count is from after its fix |
| `test_audit_drills.py` | 9 of 10 | the failure was [a gap between the audit's samples](bugs/suite-races-in-tests.md). Its record passes the mended check. Ten later runs all passed, at a load average of 150 to 275 |
| `storm-300` in hybrid mode | not counted | it needs the whole machine. Its one failure, and the Linux guest that once never booted, left no records and remain unexplained |

**The scenarios still run apart.** `test_starved_scenarios.py` puts the two that failed beside a neighbour that fills memory on every core for at least 10 s.
That is [not as strict](replaced-checks.md) as the old order, which exposed every small scenario to such bursts by chance, and nothing replaces the overlap of two stages.
We did not restore that order, since [a known bug](bugs/transport-crawl.md) makes moves crawl on a starved machine, and it should be fixed first.

## A stronger neighbour, which is not in the suite yet
*2027-01-05*

The neighbour of `test_starved_scenarios.py` is also weaker than it looks. Linux shares the cores between sessions first. Each guest and agent has a session of its own, but all 32 fillers have one between them,
so together they weigh as much as one guest. The labs share that session too, which may be why the labs themselves once stood still.

[This patch](experiments/starving-neighbour.patch) has a neighbour that boots as 32 guests do: each is a session that fills 512 MiB on 8 cores. It does so for 16 s in every 32, beside all 66 small runs and a run of the audit's drills.
No limit, seed or excuse changes. A second reader found it stricter than the test that we have. Of the tests of whole fleets only the drills meet it, since nobody noted which test had the 503.

| trials, at a load average of 150 to 600 | passed |
| --- | --- |
| small scenarios, beside a neighbour of 24 guests for a quarter to a half of the time | 31 of 31 |
| more of them, without it | 13 of 13. We cut two runs of `linux-fallback` short after 600 s, when their jobs had ended |
| the drills, beside that neighbour (these are eight of the ten runs above) | 8 of 8 |

The patched stage has never run whole, and it gives 67 runs a new way to fail. CI had refused three submissions in a row, so we left it out, and **the scenarios' load is still lighter than it once was.**
To take it up, apply the patch, whose lines in `test_scenarios.py` have since moved, and see the stage pass twice.

The small scenarios of 100 s or more now start before the other small ones, since `linux-fallback` ran alone for the stage's last 84 s. The rest of its 24 minutes is mostly the eight runs that each need the whole machine.

## The scenarios run last
*2027-01-06*

On a machine that was losing up to 40% of its CPU time, the scenarios took 42 minutes, where they had taken 26, and [two ran out of time](bugs/transport-stolen-cores.md). That left the other stages unheard.
So the scenarios now come last. Each stage still has the machine to itself, and no load has changed.

## A slow machine in CI
*2027-01-06*

CI refused `8d6063c` after 77 minutes, as three large scenarios failed while its host was busy. The causes were [the pacer](bugs/transport-stolen-cores.md), [a storm of handshakes](bugs/transport-overwork.md),
[the leader's aborts](bugs/jobs-busy-hosts-are-aborted.md) and [the lab itself](bugs/suite-lab-starves.md).

The next run of the suite, at `4887314`, was stopped after its first three scenarios. It had found [a race](bugs/cells-host-heard-before-its-record.md), a mutant whose line had changed, and one late resume among 2,000 moves.

Outside the suite, at a load average of 370, `ferry-store backup` once failed in each of `old_roll_reopens_an_evacuated_host` and `old_job_lifts_a_later_cordon roll`. We did not find the cause. Both then passed 3 runs of 3.

## After the store's second word
*2027-01-06*

At `cc586da` every stage before the scenarios passed. We stopped that run after `main-job`, in both modes, and `in-flight-2000`, to make room for the last fixes.
Those three passed with no excuse, in jobs of 93, 90 and 102 s. So did 38 small runs of the same programs, most with faults of controllers or the store, on a machine that was busy with other work.

## After the last testers
*2027-01-07*

At `b2607ac` every stage before the scenarios passed, in 21 minutes, and so did the eight runs that each need the whole machine. We stopped there to test the last fixes.

Then 32 runs of scenarios with rolls, deaths or faults of the store ran beside those tests, at a load average of up to 385, and 31 passed. `ghost-streams-roll` in hybrid mode failed, with two resumes of 10.4 and 10.5 s.
The lab dates a heal from when it begins to lift a fault, and under that load it took 13 and 23 s to lift two on that path. Both moves resumed before it had finished lifting either.
So the path had probably not healed yet, which is [the lab's starvation](bugs/suite-lab-starves.md), but the records can't prove it. No check was changed.

At `3bf0e26` one test failed before the scenarios: the minute of chaos found [a bug in placement](bugs/jobs-arrival-is-not-counted.md). We stopped that run to test its fix.

The run at `3d0bd43` had no failure. We stopped it after three minutes, to add a review to the journal.

## Over its limit again
*2027-01-08*

At `8157b6b` the whole suite passed in 56 minutes on 32 cores, against a limit of 50. Before the scenarios it took 25 minutes, though the reproducers now have three workers for every four cores, which saved about one.
The scenarios took 31.5 minutes, where they had taken 21. The main job with whole handovers explains under 2 of those. We did not find the rest: the machine's host took about 6% of its CPU time that afternoon, but the runs don't record their share, and the large scenarios were not timed against the older code.

The run of `08df219` just before it ended with status 143 after three minutes, and no test had failed. We stopped it ourselves, to take in [one more fix](bugs/status-deleted-guest-is-presumed-lost.md).

## Keeping memory warm
*2027-01-08*

The machines that run the suite are VMs, which give free memory back to their host after 2 s. Touching 16 GiB took 15.5 s of CPU when it was fresh, and 1.0 and 3.0 s just after it had been freed. The scenarios boot about 500 GiB.
The 21 minutes above were the odd figure: earlier runs took 24 to 26, before the main job ran a third time, and CI's took 28.6.

`rigs/warm_memory.py` now holds the spare memory for the whole suite. Beside it, at a load average of 250, the same 16 GiB took 2.3 to 3.8 s. The starved runs come last, after it has ended, since fresh memory is their fault.

| also considered | why not |
| --- | --- |
| holding one small page in each huge one | nothing could then get a huge page |
| marking all as disposable, and never letting go | every allocation would wait for the kernel to reclaim, and would push out the page cache |
| running the small scenarios beside the large, on cores of their own | it would save more, but adds a way to fail, and CI had just refused two runs |

With it the whole suite passed at `e41ed73` in 50.2 minutes, with 38 more tests. The scenarios took 23.3 minutes, where the last two runs had taken 31.5 and 28.6. Those are single runs, and moves had also become a little quicker.
The nine runs that need the whole machine take 15 minutes, the middling ones 3.6 and the small ones 4.7. Before them come 7 minutes of lint and builds, 6.9 of `parallel` tests, 7.1 of reproducers and 4.5 of fleets.

## Two more minutes
*2027-01-08*

CI took 53.6 minutes for `202b616`. We replayed the scenarios' measured times through their scheduler, to see what would help.

| the small scenarios start | with 2 s a GiB between starts | 1 s | 0.5 s |
| --- | --- | --- | --- |
| when the middling ones have ended | 1,424 s | 1,386 | 1,410 |
| when those have booted | **1,345** | 1,326 | 1,312 |

We kept the gaps, since they keep bursts apart for little time. The reproducers now have a worker for each core, as far as memory allows.

The whole suite then passed at `489452c` in 44 minutes, beside a benchmark that took about 2.5 cores. The reproducers took 5.2 minutes, where they had taken 7.1, and the scenarios 21.8, where they had taken 23.3.

## Three hundred more reproducers
*2027-01-09*

At `8eab621` the 858 reproducers took 8.4 minutes with 30 workers, and all passed at a load average of up to 73, beside builds and other tests. They mostly wait, so they now have five workers for every four cores.
That run had two failures, both mended in `2d74e8e`: the fuzzer `forwarding` did not know a new field, and a new check of a job's window refused a change that halts it. We stopped the run before its scenarios, to run those on newer code.

## Three runs of the whole suite that did not pass
*2027-01-09*
- At `e996f9b` one test failed, for [a race in the agent](bugs/agent-report-races-with-a-flush.md). We stopped the run in its scenarios.
- At `920df4f` no test had failed when we stopped the run, to undo [a fix that had caused a worse bug](open-leads.md#a-loss-whose-host-is-away-at-a-restore).
- At `0f0fc9e`, `test_sighup_brings_new_tokens_and_certificates` and the audit's drills failed, since [a fix](bugs/keys-fresh-copy-undoes-a-withdrawal.md) refused a new token until every controller had it. That fix was undone, and their stage then passed. The whole suite was not run again.

## A fourth refusal
*2027-01-09* CI refused `28729a6` for [one reproducer](bugs/suite-members-databases-differ.md). Runs under load then found [a unit test](bugs/suite-record-on-a-disk-adds-waits.md) and [a browser's test](bugs/suite-dashboards-job-ends-too-soon.md) that could fail too.
test_package.py's fixture also failed twice at a load average of over 150, once by its limit of 120 s for building the package. That build took about 80 s at a load of 130.
A run of the whole suite at `6c5977a` was stopped in its linters, with no failure, to take [one more fix](bugs/rolls-canary-awaits-a-kept-images-room.md).

## Costs, evidence, and lint beside the builds
*2027-01-10*

Every run now records each test's time, CPU and peak memory. The kernel's own count would be simpler than a sampler, but it has no peak for a tree of processes, and misses those that die with a sandbox.
A sampling thread in each worker would share the interpreter's lock with tests that time things, so one process samples for all, at the lowest priority.

Setting `KEEP` for every reproducer would have moved its logs from memory to a disk, and changed the timing of 1,300 tests. So a sandbox copies them out only once its function has failed.
That misses a test that is killed at its time limit.

Lint runs beside the builds, and one older release is built instead of two. We expect about 3 minutes from those, and have not measured it.

## Where 67 minutes go
*2027-01-10* One whole run on 32 cores, with cold caches. The gains below are predicted from its records: no whole run had tried them when this was written.

| part | s | mean cores in use | what binds it |
| --- | --- | --- | --- |
| five builds and the models | 534 | not recorded | CPU. The release build ended last, with 16 compilers |
| the rest of lint | 190 | not recorded | CPU: clang-tidy on 294 files, which have since become 364 |
| simulator, units and fuzzers | 68 | not recorded | CPU |
| `parallel` | 528 | 12 | its 16 workers, all busy until 510 s |
| `bugs` | 781 | 16 | its 40 workers, all busy until about 720 s |
| `faults` and `fleets` | 286 | 8 | the plain audit: 205 s, and 53 s of checks on its record |
| nine scenarios that run alone | 971 | 13 | memory, and their own jobs. Each reserves 43 to 84 GiB |
| the other 82 | 570 | 21 | reserved cores and memory. At the peak they use about 30 cores |
| `starved` | 116 | 9 | it must run alone |

**Little is idle tail.** The stages' idle cores are the room that timed tests were given on purpose, so nearly every further minute has to be bought with busier neighbours.

| change | predicted gain |
| --- | --- |
| clang-tidy runs beside `parallel` and `bugs`, six files at a time, under SCHED_IDLE | about 200 s. It needs about 1,000 s of their 1,300, and its memory may cost `bugs` one worker, or 20 s |
| the release build has 32 compilers, the previous release 20, and the three others 12 each, where all had 16 | up to 60 s. The log has no times, so this is a guess from the order in which the builds ended |
| failures are printed at once, and the scenarios that run alone come last | none, but 84 of 93 scenarios report in the stage's first 10 minutes, where all reported in its last two |

clang-tidy stays in the suite's own session. Linux divides a session's weight among the cores by its load on each, so a core that runs only clang-tidy has next to none.
It still shares caches and the host's cores with the tests. We could not measure that harm, as the machine was at a load of 200, so it is waited for before the stages that judge rates.

| tried or worked out, and left | why |
| --- | --- |
| six orders of the 84 smaller scenarios, replayed 40 times with each duration varied by 15% | all took 563 to 572 s, even longest first by the true durations. Today's order takes 569 s in the replay, and took 570 |
| compiling the tests' Python first, since the machine forbids writing bytecode | importing the lab fell from 0.53 to 0.24 s of CPU, which is about 10 s of `bugs`. It would shift every script's start for that |
| a cheaper setup for all reproducers | one profile showed no large part: etcd 24%, Python 23%, controllers 14% and the store's members 13%, of 4.2 s |
| building less of the previous release | its target `programs` has only two small tools that the tests may not need |
| 24 workers for `parallel` | about 170 s, at 18 cores in place of 12 |
| 52 workers for `bugs` | about 170 s, at 21 cores in place of 16 |
| `fleets` in the queue of `parallel` | about 200 s, but the audits would have 20 busy cores around them in place of 12, and [such an overlap has failed before](#the-third-round) |

The last three would bring the suite to about 58 minutes. Each makes timed tests' neighbours busier, and a refusal costs more than nine minutes, so they wait for whole runs that can count their failures.
Forty minutes is out of reach on one machine of 32 cores: the scenarios, the starved runs and the builds alone take 37.

**The first whole run undid clang-tidy's move.** On idle cores it took 1,765 s, not 1,000, so the suite stood waiting for it for 8 minutes after `bugs`. It now runs on all cores, between the builds and the tests.
In that run the builds took 518 s, `parallel` 539 and `bugs` 692.

That run, at 88c64fbf, failed three tests:
- The fuzzer `lanes` took every kind of message for a message of its own, and `disk_round` is a number. The fuzzer was mended.
- An enrolled VM's power-off [was called a loss](bugs/libvirt-unheard-power-off-is-lost.md).
- `deep-queue-after-a-cut` [crawled](bugs/transport-crawl-under-a-needless-bbr.md).

## A refusal, and a whole run that passed
*2027-01-10* CI refused 9928a322 for [a crawl after a thin spell](bugs/transport-crawl-on-needless-losses.md). A whole run at 88c6afd7 then passed in 57 minutes, against a goal of 55:
the builds took 532 s, clang-tidy 218, `parallel` 418, `bugs` 539, `fleets` 231, the scenarios 1,251 and `starved` 109. No stage had been rearranged, and CI's own run of 9928a322 had taken 63.

An earlier run of three stages, at a load of up to 310, failed `patches_start_after_a_confirmed_cancel` once, as its patches never numbered exactly 1,000. It kept no logs. Four more runs and the whole run passed, so the cause is not known.
