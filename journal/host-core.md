# One state machine for the agent, the simulator and the hollow hosts

*2027-01-04*

**Problem.** The agent's decisions (orders, terms, room, the drain latch, outcomes, reports) were tied
to processes and files, so they existed three times: in the agent, [mirrored](simulator.md) by hand in
the simulator, and imitated by the hollow hosts. A million seeds checked a copy, and 6,000 hollow hosts
measured the controllers against hosts that never lacked room. The copies are at `3d6c364`.

**Options.**
1. *Events in, effects out*, like the other two cores. Not built. Most of these decisions need an
   answer at once (was the term saved? did the process start?) and depend on the order of what they
   record, so each would have become a state machine of its own, in code that was known to work.
2. *Real agents with guests that have no memory.* Not built: it does nothing for the simulator.
3. *Three small interfaces under the code as it stood*: Machine, Guest and Migration. Built. The order
   of every step is still there to be read, and the simulator kills the agent by throwing from
   inside any call that records something.

**Result.** The agent's 265 tests on real processes passed unchanged. The simulator's agent fell from
535 lines to 333, none of them a decision. The hollow hosts grew from 275 lines to 328, as a model of
a control block and of dialling takes more than a table did.

**How the copies had drifted.** We expected the real code to fail in the simulator. It didn't: 20,000
seeds passed at the first try, with the rare paths about as often as before. Of the next 200,000, two
showed a fault in the ledger, which was no part of the copy; the mirror passed all of the same seeds.

| the agent | its mirror | what came of it |
| --- | --- | --- |
| can fail to write its disk | never could | **a real bug**, below |
| tells a new source how many migrations share its link | didn't | now simulated |
| gives a new leader its last report again | made a fresh one | now simulated; nothing failed |
| checks every order, and remembers only 256 acknowledged outcomes | checked none, and remembered all | nothing failed |
| can die on either side of every record | could at a few chosen places | 2,414 such deaths in 20,000 seeds, up from 1,555 |

The old hollow hosts had no check of room, ignored creations and deletions, and forgot an outcome once it
was acknowledged.

**The bug.** With the real error paths in reach, a full disk was 20 lines of simulator, and 20 of the
first 2,944 seeds failed. An order to cordon that could not be recorded was dropped, but its sequence
was echoed, so the leader never repeated it and the job waited for ever. Refusing the whole message
would have been simplest, but it also carries the verdicts and offers that get guests off such a
host. So the agent tries again at every report.

That fix had a hazard of its own, which we saw by reading and no seed showed: an uncordon might now
take effect long after its echo, on a host that still said it was safe to reboot. The host stops
saying so at once, since taking that word back needs no record.

**Mutants** now go into the code that ships. `old-leader` had been caught at seed 73 in the mirror,
but only at 118,655 in the real code, probably as the test of the sequence hides it. The simulator now
demands the refusal itself, and catches it at seed 114. Of four new ones, it missed one in 300,000 seeds:
an agent that deletes an image that it has handed over. We think that is because the checker expects no
more of a guest that an operator has deleted. That bug was left out; `host_guests_test.cc` has the rule.

**Still only on real processes:** a guest that stops answering, verification, and the threads.
