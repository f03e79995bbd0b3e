# B15: a confirmed deletion was undone by an election

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A guest was deleted while its host was away. The next leader found it running and kept it, and `ferry vm delete` waited for ever.

**Cause.** The wish was only in the leader's memory, since a stored one might be old. But a deletion names a uid and can't be taken back, so it holds however old it is.

**Fix.** The guest's record keeps the wish, and the next leader carries it out, from any store. If the store has lost it, `ferry vm delete` asks again.

**Test.** `confirmed_deletion_is_undone_by_an_election running` and `deletion_is_forgotten_and_the_cli_hangs` (ported: it needs `--yes`) both failed before the fix. The case with a lost guest had been mended by the rework. `Confirmed.ADeletionOutlastsItsLeader` is the unit test.

**Cost.** One more field in a guest's record.

**Review.** A second reader found that the first fix let `ferry-store recover` void a deletion, since it asked for the same store. It no longer does: `recovery_undoes_a_confirmed_deletion`.
