# B47: stale frames that woke after a minute were not counted

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A stream hung for 65 s and then delivered 160 kB of an old epoch. Memory was unharmed, but no frame was counted.

**Cause.** A fenced lane was reset after 60 s, and left no trace. The kernel would also have given it up after 120 s without an answer.

**Fix.** A fenced lane is read for as long as its move lasts and an hour more, and the kernel is told to keep it. An agent must still reset some: after that hour, beyond 512 lanes, and on an overloaded path, where their repeats would break promise 4.
Nothing can arrive on those, and each is counted in the new `stale_lanes_reset`.

The new case then failed once, on a busy machine, with nothing counted at either end. Its logs were not kept, but an overload in mid-hang gives the same signs in 5 runs of 5, since it reset every fenced lane of both hosts.
Such a reset now spares a lane whose move has had a newer channel for 9 s. That lane is hung, and is not among the pages that flood a link after a heal.

**Test.** `late_stale_frames_are_not_counted` failed before the fix with a hang of 65 s, and passed 16 runs of 16 with 130 s after it. With `OVERLOAD=1` it failed 5 of 5 before the second fix, and passed 8 of 8 after it.
The script now counts only what the destination rejects after the hang has ended, and stops that agent while the hang lands, so that a slow landing can't leave the stream almost empty. No test waits for the hour.

**Cost.** A lane to a dead host keeps its socket and buffers that much longer, and repeats a packet about once a second.

**Review.** A second reader checked that a kept lane holds no image in memory, and the bound of 512, and found nothing.
