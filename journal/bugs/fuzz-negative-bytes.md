# fuzz-negative-bytes: a stored job with a negative count of bytes was cast to an unsigned number

**Fixed.** Found by the fuzzer `fleet`.

**How it shows.** The fuzzer failed 24 of 120 runs of 10 s, in `note_progress`.

**Cause.** A cast of a real number is undefined outside the range of its target, and nothing checked a stored record's real numbers.

**Fix.** `mend_record` drops each that is negative, vast or not a number. Hosts report only whole numbers. Every such cast in the leader now goes through `saturated`, and so does `from_seconds`. The fuzzer's leader still gets its records unmended, so that it tests the casts themselves.

**Tests.** tests/fuzz/found/fleet/negative-bytes, `Door.DropsStoredNumbersThatNoLeaderWrites` and `Units.*`.

**Cost.** None.
