# The journal

One file for each key decision: the problem, the options with their numbers, and the wrong guesses.
Figures here are from the day of the decision; [performance.md](../docs/performance.md) and
[scale.md](../docs/scale.md) have today's.

## Moving a guest
| | |
| --- | --- |
| [where-state-lives](where-state-lives.md) | a migration's record is in memory that the guest holds, not on a disk or in etcd |
| [recovery-elsewhere](recovery-elsewhere.md) | how others fence and resume, and what we took from them |
| [reconciliation](reconciliation.md) | after a cut, a ledger of unanswered fetches beats the whole bitmap |
| [push-or-pull](push-or-pull.md) | the destination says what to send, and the source how fast |
| [pacing](pacing.md) | keeping the network's queues empty, so that faults don't wait behind bulk |
| [avoiding-faults](avoiding-faults.md) | busy pages first, read-ahead and polling |
| [data-path](data-path.md) | one install path, a faster cipher, and more lanes |
| [warm-mode](warm-mode.md) | copying before the handover without lengthening the blackout |
| [guest-clock](guest-clock.md) | how the guest measures its own waits, and stops quickly |

## Running a fleet
| | |
| --- | --- |
| [planner](planner.md) | how many moves to start, and where to send them |
| [evidence](evidence.md) | when a guest's absence proves that it is lost |
| [electing-leaders](electing-leaders.md) | heartbeats by compare-and-swap, not etcd's leases |
| [store-restart](store-restart.md) | how a store member comes back with an old or empty disk |
| [control-plane-scale](control-plane-scale.md) | getting the controllers to 6,000 hosts |
| [many-machines](many-machines.md) | a lab with no conductor, and what real links did to the pacer |
| [dashboard](dashboard.md) | where its curves are sampled, and how often it asks |

## Knowing that it works
| | |
| --- | --- |
| [lab-network](lab-network.md) | links that behave like a switch, and faults on real packets |
| [simulator](simulator.md) | what is real in it, and what it took to find bugs |
| [spin-model](spin-model.md) | making the model small enough to search in full |
| [chaos-and-fuzzing](chaos-and-fuzzing.md) | verifying every move cheaply, seeing leaks, and fuzzing past the parser |
| [first-working-version](first-working-version.md) | the commit that later ones are measured against |
| [bugs-found](bugs-found.md) | every bug: how it was found, its fix and its test |
| [replaced-checks](replaced-checks.md) | tests that were themselves wrong, and the reviews of what replaced them |
