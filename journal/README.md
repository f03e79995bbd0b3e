# The journal

One file for each key decision, with its date: the problem, the options with their numbers, and the wrong guesses. An entry tells how things were on that day,
so its names and figures may be out of date; [performance.md](../docs/performance.md) and [scale.md](../docs/scale.md) have today's.
Models did the checks and reviews that these entries tell of. One is called independent if the model that made it had not written the code.

## Read these ten first
1. [where-state-lives](where-state-lives.md): why a move survives any crash of an agent, with no disk and no controller.
2. [completion-proof](completion-proof.md): how one false report destroyed 8 guests of 8, and why no controller can do so now.
3. [reconciliation](reconciliation.md): what two hosts must tell each other after a cut, and why that is not the whole bitmap.
4. [paths](paths.md): one mechanism for a hung stream, a black hole and a dead switch.
5. [rate-controller](rate-controller.md): how fast to send, when a guest's faults share a queue with its bulk.
6. [hybrid-mode](hybrid-mode.md): copying memory first, without a longer blackout or a weaker promise.
7. [what-lost-means](what-lost-means.md): when a guest may be called lost, if every memory of it can be wiped.
8. [one-health-rule](one-health-rule.md): how bad firmware got through a roll, and what stops it.
9. [simulator](simulator.md): what it took to find bugs that show once in a million runs.
10. [bugs](bugs/README.md): one file for each bug since 0.2, with those that are still open.

The tables below list every entry. Their last column says where to find the options that lost: *argued* means that they were weighed on paper and never built.

## Before any code
| | |
| --- | --- |
| [prior-art](prior-art.md) | how QEMU and others migrate and recover, with sources |
| [first-design](first-design.md) | the plan that we began from |
| [first-probes](first-probes.md) | what the kernel, the ciphers, TCP and etcd can do |

## Moving a guest
| | what was decided | the losers |
| --- | --- | --- |
| [where-state-lives](where-state-lives.md) | a migration's record is in memory that the guest holds, not on a disk or in etcd | argued |
| [completion-proof](completion-proof.md) | an agent frees memory only on evidence that it can check, never on a controller's inference | `d9a3d6e` |
| [obeying-guests](obeying-guests.md) | the agent compares and corrects; a guest loads its state before the start is recorded | `d9a3d6e` |
| [halting-orphans](halting-orphans.md) | a guest is halted before it is called lost; a guest outlives its folder | argued |
| [images](images.md) | an image is a named file, charged until it is free; a clone is told from a reboot by its IP and MAC addresses | argued |
| [blackout](blackout.md) | short time slices instead of one round trip fewer; where a real VM's blackout and its client's wait go | `834f038` |
| [proving-the-path](proving-the-path.md) | a ping between the stop and the commit costs one round trip, and keeps a guest out of a cut | in the entry |
| [real-memory](real-memory.md) | a ledger of promises against real memory, and spare pages for sparse images | in the entry |
| [failure-codes](failure-codes.md) | a failure has a code, and only 0.3's sentences are read | in the entry |
| [recovery-elsewhere](recovery-elsewhere.md) | how others fence and resume, and what we took from them | [QEMU, measured](qemu-baseline.md) |
| [reconciliation](reconciliation.md) | after a cut, a ledger of unanswered fetches beats the whole bitmap | `c9689be` |
| [push-or-pull](push-or-pull.md) | the destination says what to send, and the source how fast | QEMU, and [a patch] |
| [pacing](pacing.md) | keeping the network's queues empty, so that faults don't wait behind bulk | `9ddc473`, and [a patch] |
| [seeing-queues](seeing-queues.md) | the average round trip may trim the rate, and only the quickest packet is believed | `3d6c364`, `2dd0f07` |
| [congestion](congestion.md) | the fourth pacer: named states, one budget for a host, and storms | `d9a3d6e` |
| [rate-controller](rate-controller.md) | the fifth pacer: four rules, and a tolerance that grows while yielding is in vain | `a26f6ca`, and [patches](experiments/congestion) |
| [lifting-the-pace](lifting-the-pace.md) | why a fast flow was for a while unpaced until it met a queue | [a patch](experiments/lifting-the-pace.patch) |
| [tcp-or-pacer](tcp-or-pacer.md) | pre-copy under plain TCP, beside a tenant and a split neighbour; what replaced the lift | [a patch](experiments/tcp-or-pacer.patch) |
| [what-the-pacer-is-for](what-the-pacer-is-for.md) | pre-copy under TCP again, judged by the main job; why the pacer stays | [a patch](experiments/precopy-under-tcp.patch) |
| [precopy-by-loss](precopy-by-loss.md) | why pre-copy does not run under TCP, on lanes that share one window; lanes for a far path; what limits a move on 100 Gbit/s | [the design](experiments/steering-by-loss.patch), [its variants](experiments/precopy-by-loss.patch) |
| [crowds-on-one-link](crowds-on-one-link.md) | a crowd's own queue, first pages on a starved link, and what helps hosts that are short of CPU | [a patch](experiments/crowds-switches.patch) |
| [hang-after-resume](hang-after-resume.md) | an outage is no sign of a slow path, so it delays no probe | tried as switches, and not kept |
| [storms-short-of-cpu](storms-short-of-cpu.md) | a flow with a packet or two in a queue does not yield to it; only time on small segments shows a black hole | tried, and not kept |
| [thin-links](thin-links.md) | a rationed source queues its answers, and has one on its way at a time | `834f038` |
| [forwarding](forwarding.md) | a third host passes TLS records round a cut, on a pass from the leader | argued |
| [paths](paths.md) | a hung stream, a black hole and a dead switch are all met by a probe that must beat the channel | argued |
| [avoiding-faults](avoiding-faults.md) | busy pages first, read-ahead and polling | [a patch] |
| [certificate-dates](certificate-dates.md) | a move outlasts an expiry or a step of the clock | argued |
| [keys](keys.md) | a host makes its own key; revocation by a file of keys; rotation in three steps, each checked against the fleet | argued |
| [data-path](data-path.md) | one install path, a faster cipher, and more lanes | [a patch] |
| [page-path](page-path.md) | frames of 1 MiB, decrypted into the image; trials of a cheaper digest and of sixteen lanes; the roofline of a processor without AVX-512 | [a patch] |
| [hybrid-mode](hybrid-mode.md) | copying before the handover without lengthening the blackout | argued |
| [whole-handover](whole-handover.md) | a residue that fits in a short stop goes before the commit, as one more pass | argued, and [a patch](experiments/outrunner-moments.patch) |
| [hybrid-passes](hybrid-passes.md) | further passes of pre-copy, the kernel's dirty pages, and reserving meanwhile | argued; `20581f4` |
| [digests](digests.md) | comparing digests in place of tracking writes for most of a pre-copy, and a last scan that protects nothing | `3884011c`; argued |
| [when-to-hand-over](when-to-hand-over.md) | one rule ends a pre-copy: waiting must save the guest 50 ms a second | fixed shares and counts; looser ones |
| [turns-for-writers](turns-for-writers.md) | how the leader learns which guests write fast, and keeps their moves from crowding each other out | argued |
| [owners-limits](owners-limits.md) | how a policy keeps a guest from being split, or from losing more than so long | argued |
| [changed-blocks](changed-blocks.md) | what it gains to send only a page's changed blocks, which is not merged | [a patch](experiments/changed-blocks.patch) |
| [fitted-guests](fitted-guests.md) | how the model guest imitates PostgreSQL, Redis, memcached and a JVM, and the forecast's rate of writing | in the entry |
| [last-passes](last-passes.md) | nothing is protected during a hold; an outrunner's link stays busy until its handover; the floors of a guest's lost time | [a patch](experiments/last-passes-first-trial.patch) |
| [cost-of-a-fetch](cost-of-a-fetch.md) | why larger fetches delay a neighbour; less work under the lock in a blackout; the limit that each missed target has reached | [a patch](experiments/cost-of-a-fetch.patch) |
| [hybrid-by-default](hybrid-by-default.md) | hybrid as the default, protecting pages just before their copy, and taking turns | `b866a07`, `33fa711`; [patches](experiments/cpu-probe); argued |
| [reported-stall](reported-stall.md) | the hypervisor measures the stall that Ferry reports, blackout included | argued |
| [cpu](cpu.md) | polling only where it pays, fewer wake-ups, a budget, and huge mappings back | [three patches](experiments/page-path/README.md) |
| [slow-host](slow-host.md) | no page waits for a log or a disk, and a full tmpfs leaves no trace | argued |
| [real-vms](real-vms.md) | a parent process drives stock QEMU; where its blackout and its client's wait go | `3909075`, `c2cdc0c` |
| [leaving-ferry](leaving-ferry.md) | a release is a shutdown that spares the VM; a stray is enrolled when it is in a job's way | argued |
| [orchestrators](orchestrators.md) | every move waits for an approval; a driver for Nova that outlasts its own crash; a token for one host | argued |
| [groups-and-vcpus](groups-and-vcpus.md) | a group is a label; vCPUs are a preference, and a limit if a host has one | argued |
| [guest-clock](guest-clock.md) | how the guest measures its own waits, and stops quickly | argued |
| [local-disks](local-disks.md) | rounds of dirty blocks that are synced before the commit, and marks that say which copy is true | argued, and a prototype |
| [real-disks](real-disks.md) | bitmaps on QEMU's file nodes; a hard link says which file a mark is about; a limit on writes that lapses | argued, and measured under load |
| [breaking-disks](breaking-disks.md) | when a real VM's file may be at its path, and which guest may settle a mark | faults at each step, and a model |
| [real-disks](real-disks.md) | bitmaps on QEMU's file nodes; a hard link says which file a mark is about; a limit on writes that lapses | argued, and a prototype |

[a patch]: experiments/page-path/README.md

## Running a fleet
| | what was decided | the losers |
| --- | --- | --- |
| [planner](planner.md) | how many moves to start, and where to send them | [edits](experiments/planner-policies/compare.py) to `a5f45b0` |
| [placement](placement.md) | making room for large guests, and keeping groups spread over racks | argued |
| [weekend](weekend.md) | what a roll of 6,000 hosts must get past by itself: slow sources, chance deaths and silent racks | in the entry |
| [end-of-a-roll](end-of-a-roll.md) | how to keep heavy and slow hosts from ending a roll alone | in the entry |
| [width-of-a-roll](width-of-a-roll.md) | gathering room in a full cell, emptying more hosts than may be down, and when to abort a slow move | [switches](experiments/width-of-a-roll-switches.patch), [slow racks first](experiments/slow-racks-first.patch) |
| [lost-time-on-shared-links](lost-time-on-shared-links.md) | why guests lost more time on many machines; two cures that were taken out | [a patch](experiments/trials-of-hosts-links.patch) |
| [width-of-a-link](width-of-a-link.md) | how many pre-copies a link is given, by trial; keeping a roll to its racks | [a model of the large rolls](experiments/large-rolls.patch) |
| [grey-hosts](grey-hosts.md) | how to plan round slow, flapping, unreachable and refusing hosts | in the entry |
| [libvirt](libvirt.md) | a real VM is libvirt's domain, and Ferry moves only its RAM; three rules that keep `virsh` from running a second copy | our own launcher: `1594943`; libvirt's post-copy, measured |
| [libvirt-pause-within-a-job](libvirt-pause-within-a-job.md) | how a VM with leases or a macvtap is started and resumed without losing a `suspend` | in the entry |
| [handover-states](handover-states.md) | the states of a copy of a real VM, and what each does with its agent's commands | argued |
| [libvirt-view](libvirt-view.md) | how libvirt is kept from confirming what a move would lose, and does its own part of a resume | in the entry |
| [libvirt-waiting-copy](libvirt-waiting-copy.md) | how one job of libvirt's covers a waiting copy from its start until the VM runs | [a patch](experiments/guard-the-waiting-copy.patch) |
| [orchestrator](orchestrator.md) | how a command prepares a real VM's destination | |
| [vm-devices](vm-devices.md) | how a TPM, the host's own CPU, video memory and volumes move | |
| [vm-fidelity](vm-fidelity.md) | a VM is judged by what it got, and its clock is its own | in the entry |
| [large-vms](large-vms.md) | NUMA nodes and DIMMs are regions of one image, which borrows its huge pages from the pool | in the entry |
| [first-move](first-move.md) | QEMU's own pre-copy, read as a list of written pages, gives a running domain hybrid mode | in the entry |
| [logged-moves](logged-moves.md) | a VM that Ferry started uses QEMU's dirty log wherever the kernel can't track it | |
| [participants](participants.md) | both drivers of real VMs walk one list of participants through a handover | |
| [running-domains](running-domains.md) | a running domain is moved out of the QEMU that it has, which holds the old copy itself | in the entry |
| [census-of-domains](census-of-domains.md) | a host is empty only if its libvirt says so | in the entry |
| [end-of-a-patch](end-of-a-patch.md) | only a reboot, or the run's own word, ends a patch | in the entry |
| [age-of-an-ended-job](age-of-an-ended-job.md) | how an ended job's 15 minutes outlast elections, without trusting the date | in the entry |
| [real-vms-in-the-fleet](real-vms-in-the-fleet.md) | kinds of host in the planner, the console's path, and judging a guest by its client | argued |
| [one-health-rule](one-health-rule.md) | every patched host is on trial; a roll is held, then halts; an unseen patch runs again | argued |
| [holds-and-attempts](holds-and-attempts.md) | a host's state is three holds and one attempt, stored as 0.3 stores it; what a roll goes on past | argued |
| [rolls-that-stop](rolls-that-stop.md) | a canary that carries guests, halts that reach every cell, and rules in a file | argued |
| [forecast](forecast.md) | the real leader, and each move as a fluid; it once ran the real protocol | `3d6c364`, `1594943` |
| [one-status](one-status.md) | one list of concerns, which every client only shows; a job judged by its guests | `1594943` |
| [evidence](evidence.md) | when a guest's absence proves that it is lost | argued |
| [what-lost-means](what-lost-means.md) | hosts are configuration, since every memory of them can go; a false loss is retracted | the roster, `354e4ac` |
| [one-way-reconciler](one-way-reconciler.md) | the leader's rebuild: observed, intent and status; old against new | the mutable inventory, `c98eb10` |
| [lying-hosts](lying-hosts.md) | disputes over a guest, since replaced; and proof of a later leader | hidden moves, `fea1c97` |
| [conflict](conflict.md) | a contradiction is shown, and an operator settles it; deletions are remembered | disputes, `1594943`; signed grants, argued |
| [guest-ids](guest-ids.md) | ids for life, which host is believed, and the patch lock | argued |
| [electing-leaders](electing-leaders.md) | heartbeats by compare-and-swap, not etcd's leases | argued |
| [store-restart](store-restart.md) | how a store member comes back with an old or empty disk | argued |
| [store-in-memory](store-in-memory.md) | etcd works in memory, and the disk has only what has a checksum | in the entry |
| [control-plane-scale](control-plane-scale.md) | getting the controllers to 6,000 hosts | `738cfb8` |
| [changes-a-second](changes-a-second.md) | batches of reservations, refusal under overload, audit entries in the cell's write, and why claims to names are left out | [fewer waits](experiments/changes-with-fewer-waits.patch), [claims](experiments/name-claims.patch) |
| [smaller-house](smaller-house.md) | which mechanisms outside the core were removed, and which were kept | argued |
| [cost-of-the-fixes](cost-of-the-fixes.md) | what the fixes of 0.3 cost the main job | `14e2698` and `a0e2bb1` |
| [cost-of-0.4s-fixes](cost-of-0.4s-fixes.md) | what the fixes of 0.4 cost the main job | `3884011` and `82a0c24` |
| [size-and-speed-against-0.3](size-and-speed-against-0.3.md) | what digests, whole handovers and the new page path gain and cost together, and which targets they miss | `3884011` |
| [real-vm-suspicions](real-vm-suspicions.md) | how each suspicion about real VMs ended | |
| [open-leads](open-leads.md) | suspicions, and how they were settled | |
| [many-machines](many-machines.md) | a lab with no conductor, what real links did to the pacer, and the run of 2,000 real-size guests | `9ddc473`, `73dbea6`, `66ba7de` |
| [real-power-cuts](real-power-cuts.md) | local disks on real file systems, through 23 losses of power | |
| [prepared-moves](prepared-moves.md) | how a move that was prepared ahead outlasts its leader | |
| [time-table](time-table.md) | how a job keeps its own table of where its time went, and which host it calls slow | |
| [where-the-time-goes](where-the-time-goes.md) | the main job at full size beside its limit, before and after each big change | |
| [many-machines-figures](many-machines-figures.md) | the first version's figures on up to 160 machines | |
| [whole-load](whole-load.md) | the second run of 2,000 real-size guests, its rehearsals, and the queue that they found | [a patch](experiments/crowd-on-its-own-link.patch) |
| [dashboard](dashboard.md) | where its curves are sampled, and how often it asks | `9be130d` |

## Knowing that it works
| | what was decided | the losers |
| --- | --- | --- |
| [lab-network](lab-network.md) | links that behave like a switch, and faults on real packets | argued |
| [outside-evidence](outside-evidence.md) | a resume counts only if the kernel or the guest saw it | argued |
| [simulator](simulator.md) | what is real in it, and what it took to find bugs | argued |
| [host-core](host-core.md) | the agent's decisions are one library, which the simulator and the hollow hosts run too | the copies, `3d6c364` |
| [spin-model](spin-model.md) | making the model small enough to search in full | built, but not kept |
| [chaos-and-fuzzing](chaos-and-fuzzing.md) | verifying every move cheaply, seeing leaks, and fuzzing past the parser | `68827a2` |
| [checks-of-rolls](checks-of-rolls.md) | bad firmware in the lab and the simulator; evidence belongs to a patch, not to a job | argued |
| [test-time](test-time.md) | what `./dev test` may run side by side | the parent of `52fb76b` |

## Kept lists
| | |
| --- | --- |
| [first-working-version](first-working-version.md) | the commit that later ones are measured against |
| [whole-fleet](whole-fleet.md) | the harder target, and what one roll of a small fleet of that kind shows for each of its lines |
| [measurements-of-0.2](measurements-of-0.2.md) | that release's targets, every table, and the cause of each miss |
| [measurements-of-0.3](measurements-of-0.3.md) | the first version's figures, those of commits on the way to 0.3, what the last measurement changed, and the tables that 0.3 published |
| [measurements-of-0.4](measurements-of-0.4.md) | 0.4 in turn with 0.3: each target's verdict, every run, two last trials, and the final measurement |
| [measurements-of-0.5](measurements-of-0.5.md) | 0.5 in turn with 0.4: each target, every run, the roofline that is left, running VMs and local disks |
| [cost-of-the-fixes](cost-of-the-fixes.md) | the fixes after 0.4, timed in turn with it |
| [unreadable-files](unreadable-files.md) | what each reader does with a file that it can't read |
| [attacks-from-outside](attacks-from-outside.md), [operators-and-firmware](operators-and-firmware.md) | two independent checks of 0.2, and what they found |
| [independent-check-0.3](independent-check-0.3.md) | an operator with bad luck, against 0.3's rolls and status |
| [promise-checks](promise-checks.md), [promise-checks-of-0.2](promise-checks-of-0.2.md) | every run of the check of clients' records, and what each broke |
| [weakened-promises](weakened-promises.md) | how each promise that 0.4 had weakened, and each contradiction among its documents, was settled |
| [wrong-answers-of-0.4](wrong-answers-of-0.4.md) | those that its documents and journal admitted: which were fixed, and which nobody has run |
| [simulator-campaigns](simulator-campaigns.md), [chaos-runs](chaos-runs.md) | the long runs of the simulator, of chaos and of the fuzzers, and what each found |
| [qemu-baseline](qemu-baseline.md) | QEMU 7.2's post-copy, by link speed, access pattern, TLS and length of cut |
| [stock-hosts](stock-hosts.md) | what Debian 12 and 13 needed, as they ship, to run and move a KVM guest |
| [fresh-debian](fresh-debian.md) | 0.2 on a bare Debian 12 with two cores, and its package under systemd |
| [unfinished-for-0.5](unfinished-for-0.5.md) | the patches that are written and not merged, and open leads |
| [retiring-0.3](retiring-0.3.md) | what went with that release, how peers announce features, and how old data is tested |
| [changes-of-0.3](changes-of-0.3.md) | every change of that release, with each new field |
| [drafts-of-0.3](drafts-of-0.3.md) | the commits that the journal names, but that are not in this history |
| [what-an-election-forgets](what-an-election-forgets.md) | what a roll loses with its leader, and why that is safe |
| [bugs](bugs/README.md) | one file for each bug that was found in 0.2 or since: fixed or open |
| [bugs-found](bugs-found.md) | earlier bugs, by cause: how it was found, its fix and its test |
| [replaced-checks](replaced-checks.md) | tests that were themselves wrong, and the reviews of what replaced them |
| [readiness](readiness.md) | VMs that can't move, and the report that finds them |
