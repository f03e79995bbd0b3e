# passes-owner-cannot-forbid-a-split: no policy could keep a guest from being split

**Fixed.**

**How it showed.** A guest that outran its link lost seconds, or a whole outage. Its owner could only forbid every move, with `never_move`.

**Fix.** The policy keys [`never_split` and `max_lost_ms`](../owners-limits.md).

**Test.** `owner_cannot_forbid_a_split`, `limit_test.cc` and `loss_limits_test.cc`.
