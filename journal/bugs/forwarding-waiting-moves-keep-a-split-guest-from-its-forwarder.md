# waiting-moves-keep-a-split-guest-from-its-forwarder: pre-copies took all of a third host's places

**Fixed.** Found by an independent check of the handover, by a model.

**How it showed.** 72 moves to one host were cut off. Split guests stood still for as long as the cut lasted, though a third host reached both ends.

**Cause.** A forwarder admitted by order of arrival. A pre-copy may send nothing through it, but kept its urgent lane there.

**Fix.** `Forward` says if the move only asks whether its source has committed. A full forwarder closes such a connection for a split guest.
After 5 s it also closes it for another that asks, since that one's `Start` may have been lost. Both the destination and the forwarder need this release.

That alone failed four runs of four on a busy machine, for a second reason. The destination's dials to the forwarder queued behind its SYNs to the source, of which 72 moves always had more.
They got their turn after 1.5 s, just as their probes timed out. Such a dial now gives way only while a handshake is under way, and those of split guests go first.

**Tests.** `waiting_moves_keep_a_split_guest_from_its_forwarder` in tests/bugs, and `Forwarding.AMoveThatOnlyAsksGivesWayWhenThereIsNoOtherRoom`.

**Cost.** While a forwarder is full, waiting moves take turns there, and each turn counts as a pause.
