# B42: one frozen source kept its destination's other moves from resuming

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** Beside ten moves from a frozen agent, a move between two healthy hosts got no page in the 30 s after its cut had healed.

**Cause.** A frozen agent's kernel accepts connections, and each stalled handshake holds one of the host's two turns for 250 ms. Those dials were all urgent and never ended, and urgent dials always went before bulk ones.

**Fix.** A bulk dial that has waited 1.5 s goes first (`dial_queue.cc`). That can't starve the urgent ones, since a bulk lane is dialled only beside an urgent lane that has connected, and ends with it.

**Test.** `frozen_peer_starves_other_moves` failed in both modes before the fix, and passed 5 runs of 5 in each after it.

**Cost.** In a storm, a bulk lane's handshake may go before another move's urgent one.

**Review.** A second reader went through the ranks, also with many frozen peers, and found nothing.
