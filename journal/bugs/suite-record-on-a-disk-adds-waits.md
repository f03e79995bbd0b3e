# suite-record-on-a-disk-adds-waits: a unit test's guest counted waits for its own record

**Fixed.** Found by the suite, under load.

**How it showed.** `Guest.FaultsOnEveryPartOfAHugePage` found 1,502 waits for 1,500 pages, once.

**Cause.** The tests' guest had its record on a disk, though guest.md says to put it on a tmpfs. A vCPU writes to that mapped file inside each timed access. After a writeback that is a page fault in which it can sleep, which is the definition of a wait.
With the record synced every 10 ms, 11 of 16 runs of that test and its twin for small pages failed in this way. The first failure's cause is inferred from that.

**Fix.** The record is in /dev/shm. No assertion has changed.

**Test.** Those two tests.
