# whole-guest-is-given-back-to-a-dead-process: a slow guest was refused though its source could not run it

**Fixed.** Found by an independent attempt to break [its twin's fix](handover-whole-guest-is-given-back-to-a-dead-source.md), by a model.

**How it showed.** A guest's new process paused for 8 s while it loaded, and its old process was killed. The destination refused it, and both images were erased.

**Cause.** A source whose guest's process ends after the commit goes on serving pages. The destination took its frames for proof that it could resume the guest.

**Fix.** Such a source says so in its frames (`source_has_no_process`). The destination then refuses the guest neither for a slow load nor for an `ABORT`. Both ends need this release.

**Tests.** `whole_guest_is_given_back_to_a_dead_process` in tests/bugs, and `Handover.AGuestIsNotGivenBackToASourceThatHasNoProcessEvenOnANewChannel`.

**Cost.** None that a move can notice.
