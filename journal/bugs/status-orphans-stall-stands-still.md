# status-orphans-stall-stands-still: the stall of a halted guest stood still once its loss was retracted

**Fixed.** Found by a run of a suspicion about retracted losses, by a model.

**How it showed.** A split guest's source was wrongly declared dead, and came back, but did not reach the destination. The guest stayed halted, and its move's `stall_s` did not grow (P42). If the source fell silent again within a second or so, the move was also shown as `postcopy`.

**Cause.** A destination lists an orphan's move apart from its others, and the leader took no figures from that list.

**Fix.** It takes them while the move is in flight, and shows such a move as `paused`. A lost move's figures stay as they are.

**Test.** `orphans_stall_stands_still` failed before. The wrong state depends on timing, so it has no case.

**Cost.** None.
