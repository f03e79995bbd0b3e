# status-pairs-a-new-leader-with-an-old-term: `/v1/status` shows one term with two leaders

**Fixed.** 0.4.0 has it too.

**How it shows.** In seed 6472598 of the promises, two answers gave one term of a cell with different leaders (P19). No term really had two.

**Cause.** The term came from the cell's answer, and the name from what the controller knew once *every* cell had answered. If one cell was slow, another could change its leader in between.
The rule for P19 knew that, and passed over the names in all answers that took 0.1 s or more. The list of what the check lets pass did not say so.

**Fix.** The name is that of the controller which gave the answer.
A first fix showed a name only if the asking controller knew it under the answer's term. So a leader that had just been elected again was shown with no name.
The rule now judges slow answers too, except those of a controller that may run an earlier release. A new lie changes the leader in the slowest answers.

**Test.** `status_pairs_a_new_leader_with_an_old_term` and `status_omits_a_reelected_leader`.
