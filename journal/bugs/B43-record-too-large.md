# B43: a write that etcd refused for good was retried for ever

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A roll's record grew past 1.5 MiB in a large cell. The leader repeated the write, kept its lease, answered nothing, and said that it was ready.

**Cause.** Nothing bounded a record, and every failure of a write was taken for an outage. The rework had stopped noting guests that are only presumed lost, which was the first way there. Lost guests, failed hosts and the request itself still add up.

**Fix.** A record of any size is now written, in pieces of 512 KiB, and replaces the old one in one step. A write that etcd still refuses ends the term, is logged, raises a concern, and fails `/readyz` for a minute. An event's message is cut at 64 KiB. The new test also found that a roll searched its list of lost guests once for each lost guest, which by itself stopped a leader with 28,000 of them; it now uses a set.

**Test.** `long_outage_stops_a_large_cell` already passed after the rework. `large_job_stops_its_cell` makes a record of about 1.9 MB, and has the next leader read it. On the code before the fixes an earlier draft of it never got an answer to its submission, because of that search. `cell_records_test` covers the pieces, a write that is cut short, and a refusal. `test_store_records.py` lowers etcd's limit on a request, and checks the 503, the concern, `/readyz`, and that the next term answers.

**Cost.** A record in pieces can't be read by 0.2, which passes over it. Such a record is written whole at each change.

**Review.** A second reader read it, and found nothing.
