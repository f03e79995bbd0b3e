# B57: a busy guest's move took far more than its bandwidth cap

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A move with a cap of 20 Mbit/s took 36, or 38 in hybrid mode.

**Cause.** Pages that a vCPU waited for were neither capped nor counted.

**Fix.** Faults count against the operator's cap, and go first (`window.cc`). They put off bulk transfer, and wait only once they alone are 100 ms ahead of the cap. Under a tight cap they read nothing ahead.
For promise 4, a resume asks for the blocked pages whatever is owed, and faults can owe at most 3 s. The caps of the fallback network still apply only to bulk transfer, as documented.

**Test.** `busy_guest_exceeds_its_bandwidth_cap` failed in both modes before the fix. It now allows 1.1 times the cap, not 1.5, and passed 5 runs of 5 in each mode. Also two tests in `window_test.cc`.

**Cost.** A split guest that faults faster than its cap stalls: each page takes 33 ms at 1 Mbit/s, and 1.6 ms at 20. The script's post-copy had taken 7.5 s, and now can't take under 12 s, for nearly all of which its guest waits. Moves without a cap are unchanged.

**Review.** A second reader checked the bounds on the debt and the resume, and found nothing.
