# report-races-with-a-flush: a host's report read a mark that another thread was writing

**Fixed.** Found by the suite's run under ThreadSanitizer, in nine runs of nine.

**Cause.** The report had begun to read `seen_running`, to tell whether a guest withholds its proof. The move's thread writes that word under a lock which the report does not hold.

**Fix.** The word is atomic. The control block's layout is the same. The test now prints the sanitizer's report.

**Test.** `test_no_report[tsan]`.

**Cost.** None.
