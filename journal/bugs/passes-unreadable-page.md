# passes-unreadable-page: one unreadable page stopped a move for ever, and the network was blamed

**Partly fixed.**

**How it showed.** With one page that raised `SIGBUS` in the source's agent, the move reconnected a hundred times a second. A split guest froze with 6,000 readable pages withheld, and a guest in pre-copy never left.

**Cause.** The guard against `SIGBUS` was made for truncated files. It replaced the whole mapping, so every later frame was spoilt, and nothing told the protocol why.

**Fix.** The guard replaces only the page if the file has data there, which tells failed RAM from a truncation or a full tmpfs. The source [leaves that page out](../../docs/internals/protocol.md#a-page-that-cant-be-read), and names it.
It uses only `Recall` and `SourceGone`, as for a guest that was resumed on its source, so an older destination needs nothing new.

**Why the page is not poisoned at the destination.** `UFFDIO_POISON` would let a guest that never touches it live on. But the mark is in the guest's page tables, and the image would have zeros there. Its next move would send those as the page's bytes. That needs a record of such pages that travels with the guest.

**Test.** `unreadable_page_hangs_a_move` in both modes, `unreadable_test.cc`, and two in `image_test.cc`. All use a stand-in, since the test kernel can't poison a page. The simulator has no such fault.

**What is left.** An enrolled VM's RAM is read by another way, which this does not cover. On hugetlbfs the page is named and the move ends, but the other pages don't follow. A vCPU that waits for the page asks again at every round trip until the move ends.
