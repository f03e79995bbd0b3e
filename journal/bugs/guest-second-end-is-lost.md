# guest-second-end-is-lost: the leader could miss a move's second end, and so a guest's run on two hosts

**Fixed.**

**Found by.** A reader of the code. A developer then showed it on real processes.

**How it showed.** A source reported a loss, and the leader's acknowledgement was lost in a cut. Meanwhile the guest was resumed there, and the move completed after all. When the source was back, the repeated acknowledgement erased that newer outcome, so the move stayed `completed` and never became `ran_twice` (P111). And when a loss had been retracted and the source then really died, the API listed the first loss's missing pages, half of which had arrived.

**Cause.** Both ends of such a move have its id, and an acknowledgement named only that. The leader also took any second `LOST` for a repeat of the first.

**Fix.** An acknowledgement is now [a receipt](../../src/wire/receipt.h) that also names the result, the number of missing pages and whether the guest ran again, and the agent keeps an outcome that differs. The leader takes in a second loss that has other missing pages, or another cause at the source.

**Test.** `late_receipt_erases_a_second_end`, with `ran` and with `pages`. The first gives the source its verdict by the local socket, so that the cut can fall between the report and its receipt.

**Cost.** A change of protocol: `Orders.acknowledged_outcomes` holds receipts. An agent still takes an id alone. An earlier build of 0.3 does not understand a receipt, and would repeat its outcomes until it is upgraded.

**Review.** A tester ran four variants of `pages` on real processes, once each: a third loss after a second retraction, a second loss with no new pages, and a restart of the controller before the second loss and after it. Each time the API listed the right pages, and the destination's outcome was acknowledged. `ran` was not varied.
An evacuation completed, and its host was called safe, with the earlier build's agents under the new controller, and the other way round. The earlier agents kept their outcomes, as the cost says. An upgrade from 0.2 in mid-job was not run, since [0.2 and 0.3 do not run together](../../CHANGELOG.md).
By reading, the leader changes none of the numbers in a receipt before it makes one, so every outcome can be acknowledged.
