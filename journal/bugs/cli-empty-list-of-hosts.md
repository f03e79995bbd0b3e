# cli-empty-list-of-hosts: a list that named no host let a filter choose among all

**Fixed.**

**Found by.** A reviewer, by reading. Its developer then showed it on real processes.

**How it showed.** `ferry host cordon , --state in_service` cordoned every host, and exited with 0. A script's `"$A,$B"` gives that if both are unset, and `uncordon` takes its hosts in the same way.

**Cause.** The parser of arguments drops the empty parts of a list, so the argument counted as not given.

**Fix.** A positional argument that names nothing is refused with exit code 2.

**Test.** `slips_of_the_pen_change_a_command hosts` failed without the fix, and passed 5 runs of 5 with it. It also tries empty selectors and states, whose refusal had no test.

**Cost.** None.

**Review.** A tester ran 14 more command lines with empty or blank lists, selectors and states against a real fleet. Each was refused, and no host changed.
