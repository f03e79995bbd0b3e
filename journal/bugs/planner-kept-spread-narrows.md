# planner-kept-spread-narrows: a group gathered in one rack although its policy forbade that

**Fixed.** Found by an independent check of jobs under faults, by a model.

**How it showed.** Under `keep_spread`, a replica joined its fellow's rack in three ways, each with no concern. The fellow's host was silent across an election. The replica's own aborted move had left a copy in its rack. Or another replica was on its way to that rack, and never came.

**Cause.** A spread was counted from the images that hosts report.

**Fix.** It is counted from living guests, each once, where the records place them. A guest that may yet end in either of two racks counts against newcomers in both, and lets nobody leave either.

**Test.** `election_narrows_a_kept_spread`, `aborted_copy_narrows_a_kept_spread` and `aborted_arrival_narrows_a_kept_spread` in tests/bugs.

**Cost.** None.
