# B58: a guest blocked for ever if its agent died just after its move had completed

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** Both hosts said that the move was completed, and the agent called the guest running. But its image was still registered with its userfaultfd, which nobody read, so it stopped at the first page that was held and not mapped.

**Cause.** The thread that installs the last page releases the guest only after it has let go of the migration's lock. Meanwhile another thread could end the move. The host then cleared the record from which the next agent would have repeated the release.

**Fix.** The host hears of the end only once the release has returned. Neither thread waits for the other: the later one passes the news on.

**Test.** `completed_guest_is_never_released`, in both modes. As first written it crowded the agent's CPU, and did not hit the window in 200 tries on this code. It now holds the bulk threads up in the two system calls. Before the fix it then failed at the first try in each mode; after it, it passed 5 runs of each.

**Cost.** The end of a move may be reported later, by the length of one system call.

**Review.** A second reader followed the order of the release and the end, also after a restart, and found nothing.
