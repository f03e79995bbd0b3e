# precopy-stays-in-a-black-hole-for-bulk: a pre-copy whose bulk lanes lost their large packets never ended

**Fixed.** Found by an independent check of moves and agents, by a model.

**How it showed.** A path dropped large packets unless they were marked as urgent. A hybrid move dialled it again and again, and was never called off.

**Cause.** [The fix for split guests](transport-black-hole-for-bulk-lanes-is-never-left.md) counted no pre-copy's failures. Each new channel brought a few pages on its urgent lane, which passed for progress.

**Fix.** A pre-copy too takes small segments after two channels have ended by a bulk lane's silence. It may not go on there, so its leader calls it off after 3 s, and names the MTU.
With no leader it tries full segments again after 7 s, and not after a minute, so that promise 4 holds if the path is mended.

**Test.** `precopy_stays_in_a_black_hole_for_bulk` in tests/bugs.

**Cost.** A pre-copy whose bulk lanes fall silent twice for another reason, beside a sound urgent lane, is called off too. Its job tries again.
