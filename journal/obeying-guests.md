# Guests that don't do as they are told

*2027-01-04* The options in the tables headed "why not" were only argued.

**The problem.** The agent sent its guest a command and assumed the result. That held for our model, and for nothing else. A real QEMU
refused to stop, and the source committed anyway. Another could not load its state, which was learned after the point of no return. A
`Resume` that was lost in an agent's restart left a guest stopped for ever, reported `running`. A broken socket was never replaced.
The simulator missed all four, because its guests obeyed too.

## Comparing instead of commanding
| option | why not |
| --- | --- |
| mend each case: resend `Resume` after a restart, reconnect in three places, add a timeout | each is another special case, and none notices a guest that stops by itself |
| the guest pushes every change of state | a lost message is the same fault again, and a handover has twice the messages |
| **a [Supervisor](../src/core/host/supervisor.h) derives what should be from the control block, asks once a second, and corrects** | chosen |

The goal is not stored anywhere, so there is nothing to recover. The first draft did store it, set by each migration's effects. That is
wrong for a guest that has arrived and is already leaving again: after a restart, its old destination says "run" and its new source says
"stay stopped", in either order. Reading both records at once has no order.

Sending `Run` whenever it seems needed brings one new danger: a dead agent's `Run`, still unread in a hung guest's socket, could follow the
next agent's `Stop`. So a guest refuses commands from a connection that is older than the last one it obeyed. Spin finds the double
run if that rule is removed.

The Supervisor counts ticks and not time, so a frozen host or a clock's jump makes no guest overdue.

## Load, then run
| option | why not |
| --- | --- |
| one `Start`, and a refusal in its answer gives the guest back | QEMU *exits* when a state won't load, and may hang. Neither says whether it ran, so neither can be a refusal |
| a recorded phase, *loading*, with the state kept in the destination's control block | a new phase for the leader, the proofs and every recovery, only to save sending the state again after a crash |
| **stay *prepared* while loading, and record the start afterwards** | chosen: the existing refusal covers all of it |

Loading touches memory, so the destination fetches pages before it has started. That is safe: it has the state, so the source has committed.

## What it costs
One more round trip to the guest. The blackout of a 16 MiB model on an uncapped link, as the median of 40 moves, in four or five alternating
runs on a shared 32-core machine:

| | load average | before (`d9a3d6e`), µs | after, µs |
| --- | --- | --- | --- |
| both sides sleep between the steps | 48 | 350 to 444 | 524 to 1,119 |
| the guest polls for `Run` for 300 µs | 48 | | 523 to 720 |
| the agent polls for the answer too, if the host has a core to spare (**chosen**) | 33 | 269 to 356 | 291 to 347, and once 662 |
| the same, with no core to spare | 64 to 80 | 351 to 406 | 436 to 1,305 |
| that, and the state is sent before the commit is logged | 33 | | 283 to 331, and once 524 |
| that, and no bulk transfer until the guest runs | 33 | | 309 to 577 |

So the blackout is as it was on a host with an idle core, and a few tenths of a millisecond longer on one without. We guessed that
planning the first bulk fetches was what delayed the load; the last row shows that it was not. The last two were a few lines each, and were not kept.

## A state of megabytes
It passes to and from the guest in a memfd, so the packets stay small. The probe that first moved QEMU hid it in front of the guest's RAM, which
needs the hypervisor's mapping to be widened. The source keeps it in the control block, whose 64 MiB of room cost nothing until used. We
could instead have asked the stopped guest again after a crash, but then a committed move would depend on a process that may hang.

## Shutting down
A guest that powers itself off must not hold up its host's patch, and must not count as lost. Ending it in mid-move would need a new way for
each phase to end. Instead an uncommitted move is aborted, a committed one finishes, and the agent ends the guest at rest, once the leader
has acknowledged how that move ended. Copying the pages of a machine that is off is a waste, but a rare one.

## What is still believed
A guest that says that it is stopped. And if something other than Ferry resumes a source after its commit, the guest is believed to mark its image
first ([B2](bugs/B02-resumed-source.md)).
