# A prepared move outlasts its leader

*2027-01-10*

**The problem.** An election aborted every move that was prepared and not released: 241 with 6,000 hosts, while the fleet's rate fell from 73 to 8 Gbit/s.
The reason was that `aborted` is final. A leader called such a move aborted without a word from its hosts, and a store that goes back could lose that.

**The gain is not yet measured.** Those moves were 0.5% of all, and some of that fall was the election itself.

**How it was tried.** The simulator's 20,000 seeds and 5,000 with restores found nothing against it. [On real processes](../tests/integration/test_prepared_moves.py), a prepared move outlasts two leaders, and one that is given up while its hosts are frozen stays so.
A leader of 0.4 aborts it as before, and the job goes on.

| option | why not |
| --- | --- |
| Trust the record if the store has the same id | A store on old disks keeps its id. |
| Call it aborted without a word only after a long silence, and release only a young one | It rests on two clocks, and on orders that are never held up. |
| Give its reservation to a new move | It changes the protocol between agents, for a small gain. |
| **Call it aborted only on one host's word** | chosen |

The destination's refusal is enough, and so is either host's lack of the move. A move whose destination was never told needs no word, since no later leader has its ticket.
The record says that its planner keeps this rule. That stays true however old the record is, and a leader of 0.4 neither writes it nor keeps it.

**What it costs.** [An earlier look](width-of-a-roll.md#not-built) left this out, because the wait holds room and places for as long as a cut lasts. It does so only if both hosts are silent, and then neither the guest nor the room could be used.
But the move keeps its place under ceilings and budgets, keeps a cancelled job from ending, and delays the verdict on a guest whose source is dead. A released move does all of that already.
