# api-receipt-before-its-change: a key's receipt was stored before its change

**Fixed.** No release had it. A review of [the batches of receipts](../changes-a-second.md) found it.

**How it shows.** With enrolments and creations at once, 11 of 300 creations had their receipts in an earlier write than their guests.
Had the leader died between the two, a repeat with that key would have been told of a guest that did not exist.

**Cause.** When one write of receipts alone ended, the next began at once, and took every unwritten receipt. Some belonged to changes that were waiting for the cell's next write.

**Fix.** Only a poll takes receipts: with its changes, or alone if nothing else is unwritten.

**Test.** `receipt_is_stored_before_its_change`, which compares the store's revisions.
