# The journal

One file for each key decision: the problem, the options with their numbers, and the wrong guesses.
Older entries name files and tests as they were called then. Figures here are from the day of the decision, and most have no kept report;
[performance.md](../docs/performance.md) and [scale.md](../docs/scale.md) have today's. The last column says
where to find the options that lost. *Argued* means that they were weighed on paper and never built.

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
| [halting-orphans](halting-orphans.md) | a guest is halted before it is called lost; an image outlives its process and its folder | argued |
| [blackout](blackout.md) | short time slices instead of one round trip fewer; where a real VM's blackout and its client's wait go | `834f038` |
| [recovery-elsewhere](recovery-elsewhere.md) | how others fence and resume, and what we took from them | [QEMU, measured](../bench/qemu/README.md) |
| [reconciliation](reconciliation.md) | after a cut, a ledger of unanswered fetches beats the whole bitmap | `c9689be` |
| [push-or-pull](push-or-pull.md) | the destination says what to send, and the source how fast | QEMU, and [a patch] |
| [pacing](pacing.md) | keeping the network's queues empty, so that faults don't wait behind bulk | `9ddc473`, and [a patch] |
| [seeing-queues](seeing-queues.md) | the average round trip may trim the rate, and only the quickest packet is believed | `3d6c364`, `2dd0f07` |
| [congestion](congestion.md) | the fourth pacer: named states, one budget for a host, and storms | `d9a3d6e` |
| [thin-links](thin-links.md) | a rationed source queues its answers, and has one on its way at a time | `834f038` |
| [paths](paths.md) | a hung stream, a black hole and a dead switch are all met by a probe that must beat the channel | argued |
| [avoiding-faults](avoiding-faults.md) | busy pages first, read-ahead and polling | [a patch] |
| [certificate-dates](certificate-dates.md) | a move outlasts an expiry or a step of the clock | argued |
| [keys](keys.md) | revocation by a file of keys, renewal for the same key, rotation in three steps | argued |
| [data-path](data-path.md) | one install path, a faster cipher, and more lanes | [a patch] |
| [hybrid-mode](hybrid-mode.md) | copying before the handover without lengthening the blackout | argued |
| [hybrid-passes](hybrid-passes.md) | further passes of pre-copy, the kernel's dirty pages, and reserving meanwhile | argued; `20581f4` |
| [cpu](cpu.md) | polling only where it pays, fewer wake-ups, a budget, and huge mappings back | [three patches](experiments/page-path/README.md) |
| [slow-host](slow-host.md) | no page waits for a log or a disk, and a full tmpfs leaves no trace | argued |
| [real-vms](real-vms.md) | a parent process drives stock QEMU; where its blackout and its client's wait go | `3909075`, `c2cdc0c` |
| [guest-clock](guest-clock.md) | how the guest measures its own waits, and stops quickly | argued |

[a patch]: experiments/page-path/README.md

## Running a fleet
| | what was decided | the losers |
| --- | --- | --- |
| [planner](planner.md) | how many moves to start, and where to send them | [edits](experiments/planner-policies/compare.py) to `a5f45b0` |
| [real-vms-in-the-fleet](real-vms-in-the-fleet.md) | kinds of host in the planner, the console's path, and judging a guest by its client | argued |
| [rolls-that-stop](rolls-that-stop.md) | a canary that carries guests, halts that reach every cell, and rules in a file | argued |
| [forecast](forecast.md) | running the real protocol for 9 PiB without stepping its frames | `3d6c364` |
| [evidence](evidence.md) | when a guest's absence proves that it is lost | argued |
| [what-lost-means](what-lost-means.md) | hosts are configuration, since every memory of them can go; a false loss is retracted | the roster, `354e4ac` |
| [one-way-reconciler](one-way-reconciler.md) | the leader's rebuild: observed, intent and status; old against new | the mutable inventory, `c98eb10` |
| [lying-hosts](lying-hosts.md) | disputes over a guest, and proof of a later leader | hidden moves, `fea1c97` |
| [guest-ids](guest-ids.md) | ids for life, which host is believed, and the patch lock | argued |
| [electing-leaders](electing-leaders.md) | heartbeats by compare-and-swap, not etcd's leases | argued |
| [store-restart](store-restart.md) | how a store member comes back with an old or empty disk | argued |
| [control-plane-scale](control-plane-scale.md) | getting the controllers to 6,000 hosts | `738cfb8` |
| [many-machines](many-machines.md) | a lab with no conductor, what real links did to the pacer, and the run of 2,000 real-size guests | `9ddc473`, `73dbea6`, `66ba7de` |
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
| [test-time](test-time.md) | what `./dev test` may run side by side | the parent of `52fb76b` |

## Kept lists
| | |
| --- | --- |
| [first-working-version](first-working-version.md) | the commit that later ones are measured against |
| [bugs-found](bugs-found.md) | every bug: how it was found, its fix and its test |
| [replaced-checks](replaced-checks.md) | tests that were themselves wrong, and the reviews of what replaced them |
