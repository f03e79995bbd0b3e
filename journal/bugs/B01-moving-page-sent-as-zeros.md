# B1: a completed move had zeros in place of pages that the kernel was relocating

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** On Debian 12's Linux 6.1, a move completed with up to 512 pages of data turned into zeros. Nothing was logged, and the source freed the only good copy. The suite had only ever run on 7.3, which does not show it.

**Cause.** `Image::zeros_end` believed `lseek(SEEK_DATA)`. While the kernel moves a page to another frame, or splits or collapses a huge page, that call takes the page for a hole.

**Fix.** `SEEK_DATA` is now only a hint. A range is a hole only if `cachestat(2)` also counts no page in it, in memory or in swap. Otherwise the page is read with `pread`, which waits for the kernel and fills no hole. Pre-copy asks through the same function. The verifier had the same trust, and could have overlooked a stray page; it now has the same rule. The other places were read and are sound: `mincore` only feeds an estimate and a shortcut whose errors lead to a read, `st_blocks` only says whether memory is reserved, and the destination's `UFFDIO_ZEROPAGE` can't replace a page that exists.

**Test.** All of these run on 6.1 under QEMU, in the suite. `moving_page_is_taken_for_a_hole` runs the unit test `APageThatTheKernelIsMovingIsNotZeros` there, which got 81 wrong answers in 7 s before the fix. `moving_page_is_sent_as_zeros` uses real agents: before the fix it failed at the first move with huge pages. With merged small pages it failed at the third move of one run, and not at all in several shorter runs, so that variant is a weak guard. `older_kernel_soak` moves guests through compaction, swapping and crashes. Emulation makes each move take 6 s or more, so the scenes were cut down for the suite: 45 s of moves in place of 20 or 40 moves, and a soak of 30 s (at least two moves) with smaller and calmer guests. The soak's real VMs were dropped, since they now need libvirt. At its first size, the soak did not finish one move in 300 s on an overloaded machine. Each case as it now is passed 5 runs of 5.

**Cost.** Before Linux 6.5 there is no `cachestat`, so every page of every hole is read, and zeros are reported only for the pages that were asked for. With a trial version of this fix, an emulated 16 GiB guest that held 8 MiB took 200 s for 1.7; we did not measure it again. The verifier reads whole images there. Newer kernels pay two more system calls for each hole. Proving holes by the file's count of blocks was not tried.

**Review.** A second reader read the fix and the twins, and found no way round it. They found that the cut-down scenes judge the same things but are lighter, and that no real VM is tested on 6.1 any more.
