# B51: a confirmed abort was forgotten by the next leader

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A move was aborted while its hosts were cut off, and the controller crashed. The next leader let the move go on, and it handed its guest over.

**Cause.** The abort was only in the leader's memory.

**Fix.** The migration's record keeps it, and is written before the answer. An abort is harmless however old, so it is taken from any store. As before, a source that reaches its handover before it hears of the abort goes on.

**Test.** `confirmed_abort_is_forgotten` failed before the fix. `Confirmed.AnAbortOutlastsItsLeader` is the unit test.

**Cost.** One write for each abort, and one more field in the record.

**Review.** A second reader found that the first fix kept a move that had already failed from counting against its host. That is undone.
