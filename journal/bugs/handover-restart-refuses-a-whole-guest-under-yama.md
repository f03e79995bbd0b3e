# restart-refuses-a-whole-guest-under-yama: a guest that had arrived whole was given back to a dead source

**Fixed.** Found by an independent check of moves and agents, by a model.

**How it showed.** A guest had arrived whole, its new process paused, and its source died. The destination's agent then restarted, and was forbidden `pidfd_getfd`. It refused the guest, which was lost.

**Cause.** An agent without a guest's userfaultfd refused any guest that had not started, and served no other.

**Fix.** Such an agent now takes charge of a guest that has arrived whole. Its first command to the process is Attach, whose answer brings the descriptor. It refuses only a guest that has neither started nor arrived whole.

**Tests.** `restart_refuses_a_whole_guest_under_yama` in tests/bugs, in two forms, and `SupervisorTest.SendsOnlyAttachUntilAGuestThatWasAdoptedInSilenceAnswers`.

**Cost.** None.
