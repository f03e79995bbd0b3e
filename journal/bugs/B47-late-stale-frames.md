# B47: stale frames that woke after a minute were not counted

**Fixed.**

**How it showed.** A stream hung for 65 s and then delivered 160 kB of an old epoch. Memory was unharmed, but no frame was counted.

**Cause.** A fenced lane was reset after 60 s, and left no trace. The kernel would also have given it up after 120 s without an answer.

**Fix.** A fenced lane is read for as long as its move lasts and an hour more, and the kernel is told to keep it. An agent must still reset some: after that hour, beyond 512 lanes, and on an overloaded path, where their repeats would break promise 4.
Nothing can arrive on those, and each is counted in the new `stale_lanes_reset`.

**Test.** `late_stale_frames_are_not_counted` failed before the fix with a hang of 65 s. After it, it passed once with 65 s and once with 130 s, which is what the suite runs. No test waits for the hour.

**Cost.** A lane to a dead host keeps its socket and buffers that much longer, and repeats a packet about once a second.

**Review.** A second reader checked that a kept lane holds no image in memory, and the bound of 512, and found nothing.
