# B11: an old disk with the founder's mark started alone, and the good members joined it

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A disk was copied between `ferry-store recover` and the member's start, and came back after a power cut. It answered at once without 30 confirmed writes, and the other two discarded theirs.

**Cause.** The mark that lets a member start alone was a file on its disk, so each copy of the disk could use it again.

**Fix.** The mark is now a random name, and counts only together with an object of that name in the machine's shared memory, which the first start removes. So no copy or snapshot of a disk can use it twice.
Even a founder first asks the others, and stays out if they work. A first store needs no mark. A disk that is ahead of the store which it joins is set aside for good.

**Test.** `old_disk_of_the_founder_wipes_the_store` lost 30 writes before, and passed 5 runs of 5 after.

**Cost.** If the machine reboots between `recover` and the start, or the two don't share `/dev/shm`, the member waits for all the others or for another `recover`. A founder's start takes a second longer if a member is unreachable.

**Review.** A second reader found by reading that a start which fails still uses up the mark. That is safe, and the manual now says so.
