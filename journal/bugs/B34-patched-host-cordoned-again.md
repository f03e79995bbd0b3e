# B34: a patch that needed no reboot left a third of the hosts out of service

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** At `1594943`, `ferry roll all` exited with 0, and a third of the hosts stayed cordoned.

**Cause.** The leader reopened a host, and told it to drain again before it had noted that the patch was done.

**Fix.** The rework of 0.3 had already fixed it: a host whose health check has passed gets no order to drain (`has_passed` in `orders.cc`), and its record says `DONE` only once it has opened.

**Test.** `patched_host_is_cordoned_again`, unchanged. It failed at `1594943`, and passed on 0.3 with no further change. Each case then passed 5 runs of 5, on a loaded machine.

**Cost.** None.

**Review.** On real processes, a tester rolled six hosts in two cells with a patch that only restarted their agents, while controllers were killed, restarted and frozen, and the store was frozen. The roll completed, with every host in service.
