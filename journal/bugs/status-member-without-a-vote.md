# status-member-without-a-vote: a store member that stayed a learner raised no concern

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** A member was never promoted. The status was clean, though one more fault would have stopped the store.

**Cause.** Any answer to etcd's `Status` was taken for health.

**Fix.** A learner counts as down.

**Test.** `member_without_a_vote_raises_no_concern` in tests/bugs.

**Cost.** None.
