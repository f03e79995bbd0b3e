# B36: a canary that came back was patched beside its successor

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** At `1594943`, a canary was cut off and declared dead, and the roll chose another. When the first returned, both were patched at once.

**Cause.** The first host kept its mark as a canary, and the mark was its permission.

**Fix.** The rework of 0.3 had already fixed it. Permission is now counted for each kind of hardware, from the hosts that are unproven, at the moment when a host goes down.

**Test.** `returning_host_is_a_second_canary`. A lost guest now fails its host, so the script has two forms: one tolerates that, and `retried` skips the host and retries it when it is back. Both passed on 0.3 with no further change. Each case then passed 5 runs of 5, on a loaded machine.

**Cost.** None.

**Review.** On real processes, a tester cut the canary off while it was being emptied, and let it return while its successor's patch command ran, with three elections on the way. That was tried in one cell and in two, and also with the canary declared dead. Only one host was patched each time.
