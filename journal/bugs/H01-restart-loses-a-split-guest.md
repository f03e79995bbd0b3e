# H1: a planned restart of an agent lost a split guest

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** The guest's old process had died, and the source's agent was then restarted. A check from outside found it at `1594943`.

**Cause.** An image lived only as long as a process held it.

**Fix.** [Images are named files](../images.md) on a tmpfs, which the next agent serves. It came with the rework of 0.3.

**Test.** `test_the_sources_guest_and_agent_both_die_while_it_is_split` in [test_images.py](../../tests/integration/test_images.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** `--run-dir` must be on a tmpfs, and an image can no longer be sealed.

**Review.** On real processes, a tester cut the path of eight split guests, in both modes, and killed each one's old process. The source's agent was then killed or restarted seven times, often within milliseconds of its start, and the destination's once. Every move completed, and every page was right.
