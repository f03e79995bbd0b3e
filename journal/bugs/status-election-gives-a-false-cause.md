# status-election-gives-a-false-cause: a move that an election cut short was called outdated

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** Its cause was `order_outdated`, and its reason "the source does not have it", though the guest ran unchanged on that source.

**Cause.** The judge did not tell an order of its own from one that an earlier leader had never delivered.

**Fix.** The second has the cause `withdrawn`, and so counts as no failed attempt.

**Test.** `election_gives_a_false_cause` in tests/bugs.

**Cost.** None.
