# status-restore-calls-a-completed-move-lost: after a restore, a completed move was called lost because its guest had died later

**Fixed.** Found by an independent check of recorded runs, by a model (P34, P60).

**Cause.** A host remembers its dead guests on its disk, which proves the loss to a leader with an old store. That leader still had the guest on its first host, in its first move, and ended every move of a dead guest as lost.

**Fix.** A host now also remembers the move that brought each guest. That move's id shows that a leader sent the guest there, so the leader takes the place, as it already did for a shutdown. The first move is then `completed` if it is the one, and is otherwise dropped.
Without that proof, as from an older agent, a move that only the backup tells of is dropped too, since nobody knows how it ended. A restored job for one guest no longer counts a loss that came after the guest had arrived.

**Also considered.** To believe any host about where a guest died would let a stolen key put a loss on another host's patch.

**What is left.** The guest is shown on the backup's host if its last host stays off, or has an older agent. Its reason names the right one.

**Test.** `restore_calls_a_completed_move_lost`, and `status/restores_test.cc`.
