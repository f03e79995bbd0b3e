# status-next-move-is-charged-to-the-last: a guest's next move was charged as stall to its last one

**Fixed.** Found by an independent check of recorded runs, by a model (P42, P161). A completed move's stall grew from 0.10 s to 13.69 s.

**Cause.** A destination reports its move until the source has heard of the end. It read the stall from the image's one log of stops, in which the guest's next handover is a stop that never ends.

**Fix.** Once the guest has been offered to another host, the destination counts only the stops from before that offer. The next move's record has that figure, so a restarted agent finds it too.

**What is left.** If that next move is aborted after its stop, and the agent then restarts, and the first source has still not heard, that one stop is counted twice. The control block has no room for another figure.

**Test.** `next_move_is_charged_to_the_last`.
