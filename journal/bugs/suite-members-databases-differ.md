# suite-members-databases-differ: a reproducer waited for a checkpoint that could never be so large

**Fixed.** The test was wrong. CI found it, and refused `28729a6` for it.

**How it showed.** `member_needs_more_than_four_databases` ended with "waited 300 s in vain for the checkpoints". It had not failed in any earlier run.

**Cause.** It waited until each member's checkpoint had 90% of the size of the first member's database. But the same writes leave each member with its own number of free pages, since they are batched differently, and since a checkpoint under way keeps old pages from reuse.
In twelve runs at a load average of 150, the other members had 0.72 to 2.09 times the first one's size, and in one run both were under 0.9. CI kept no logs, so this cause is inferred for its run.

**Fix.** Each member's checkpoint is held against its own database, and against the bytes that were written. So is its memory, which is what Q27 promises. The workload, the 300 s and the limit of four times are as they were.

**Test.** In 24 runs, twelve at a time at a load average of 200 to 300, every wait for the checkpoints ended. Twenty runs gave 3.5 to 4.5 times.
In the other four, the store was not whole 60 s after the power cut, and their logs were not kept. Five more runs at a load of 200 were whole after 21 to 37 s. The one whose log we read made steady progress.
