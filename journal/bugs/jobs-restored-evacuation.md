# jobs-restored-evacuation: an evacuation from a backup completed while one of its hosts ran a guest

**Fixed.**

**How it showed.** A backup had an evacuation that had finished one host, which was later uncordoned and given a guest. After a restore the job was resumed, and completed with that guest still there (P58).

**Found by.** A tester of the operator's tools.

**Cause.** An evacuation never looked again at a host that its record had as done.

**Fix.** After a restore, each such host must say again that it is empty. And one that reports a guest is emptied again in any case, since the store may go back unnoticed.

**Test.** `restored_evacuation_ends_with_a_full_host` failed in both of the tester's runs, and passed 5 runs of 5 in each mode after the fix.

**Cost.** A restored evacuation waits for a host that it had emptied, if that is now silent.

**Review.** A tester tried to break its latest fix by reading, and it held.
