# Making the Spin model small enough, and what it found

*2027-01-04*

**Problem.** The model has to be searched exhaustively in every CI run, on 2 cores.

**First try:** a Promela process for each end of each connection, and one bag of messages. With one
fault and no hybrid mode it had stored 90,000 states when it stopped at an error, and the run took 16 s,
nearly all of it compiling the inlined handlers. **Kept:** one process that picks a message and then
handles it, and a rule that a message which a fence would reject is rejected at once. A fence is for
good, so that loses no behaviour, and a mutant that removes the fence is still caught. The same
case has 10,053 states in all.

Hybrid mode is what costs: 3.5 million states for two pages and one fault, against 155,000 for one
page. So CI checks it with one page and two faults, and with two pages and none. `--deep` has
passed with four faults in post-copy (10 million states), and in hybrid mode with three faults and one
page (14 million) and one fault and two pages (7 million). Five faults, and two with two pages in hybrid mode,
were stopped unfinished after seven minutes.

**The hole that it found.** The destination's control block dies, and a late order prepares a
second. The source rightly refused its hello, but said nothing more, and a destination ends only on
`SourceGone` or the source's death. So the second block held its room and redialled for ever. No
promise of safety broke. `tests/integration/test_second_block.py` showed the same on real agents, against a
committed source and against one that keeps its image. Both now send `SourceGone` to any receiver but
their own.
