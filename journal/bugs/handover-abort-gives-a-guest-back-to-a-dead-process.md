# abort-gives-a-guest-back-to-a-dead-process: an abort lost a guest whose image had outlived its process

**Fixed.** Found by an independent check of moves and agents, by a model.

**How it showed.** A source committed, and its agent and the guest's old process were killed before anybody had heard of that. The leader aborted the move, the destination refused, and the source's next agent erased the image.

**Cause.** A destination ignored an abort only if its source had said that it has no process, which a source that is down can't say.

**Fix.** If the channel is down and the source may have committed, an abort or an overdue load waits for the source's next word. It is dropped if that source has no process.

**Tests.** `abort_gives_a_guest_back_to_a_dead_process` in tests/bugs, and `AbortInSilence.*`.

**Cost.** A guest that is loading when its channel breaks may start although an abort has come since.
