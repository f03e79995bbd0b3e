# keys-stolen-key-keeps-its-move: a revoked key resumes a move after its host has a new one

**Open.** Found by an independent reading of the journal, by a model.

**How it shows.** A destination's key is revoked after the handover, and the host resumes under a new key. Whoever has the old key and the move's ticket can still take the move over.

**Cause.** A move that was handed over accepts a revoked key, or its guest would be lost.

**No fix has been tried.** Each end would have to record, beside its guest, that its peer has had a key that is not revoked. That changes the control block, which an upgrade in mid-move must read, and a host that went back to its old files would lose its guest.

**Test.** `stolen_key_keeps_its_move` is expected to fail.
