# whole-guest-is-given-back-to-a-dead-source: a guest that had every page was refused, and so lost

**Fixed.** Found by an independent check of the handover, by a model.

**How it showed.** A guest arrived whole, its new process paused for over 5 s, and its source lost power unnoticed. The destination refused the guest, which never ran again.

**Cause.** An overdue load was spared only if the source had already been called dead. Nothing takes a refusal back.

**Fix.** If the guest has every page, an overdue load is only noted. The refusal waits for the source's next frame, which shows that it has outlived the wait.
The same holds for a guest that got all its pages by post-copy while it loaded, and an `ABORT` no longer refuses that one either.

**Tests.** `whole_guest_is_given_back_to_a_dead_source` in tests/bugs, the two tests `WholeHandover.AnOverdueLoad…`, and `Handover.AGuestThatGotEveryPageWhileItLoadedIsNotGivenBackToADeadSource`.

**Cost.** A guest whose load hangs goes back to a live source up to one heartbeat later.
