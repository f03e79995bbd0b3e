# S3: the dashboard was green beside hung guests

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** It showed three green tiles beside 36 hung guests, and there was no event or webhook. A check from outside found it at `1594943`.

**Cause.** The CLI, the dashboard and the alerts each judged for themselves.

**Fix.** The controllers keep [one list of concerns](../one-status.md), which all of them show. It came with the rework of 0.3.

**Test.** `test_a_hung_guest_is_named_by_every_client_and_announced_once_across_a_crash` in [test_status.py](../../tests/integration/test_status.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The drill that first showed it was not repeated.

**Cost.** The API's concerns, the metrics and the alerts changed their form.

**Review.** On real processes, a tester hung guests in two cells while the controller was down, and killed one of their agents. `ferry status` named both guests. After another election it was asked 40 times, and never said that all was well, and the dashboard's title named the trouble.
