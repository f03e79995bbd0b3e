# libvirt-slow-looks-abort-a-move: a slow libvirtd aborted a move that it had answered in time

**Fixed.**

**Found by.** A tester of recent fixes, by reading.

**How it showed.** A relay held each of the source's lookups of the domain for 1.8 s. libvirtd answered each look within the 4 s that it has, and the move was aborted with "the guest did not stop: it does not answer".

**Cause.** Since [an earlier fix](libvirt-live-change-meets-the-stop.md) a stop looks at the domain twice, and the agent still gave it 5 s in all.

**Fix.** The agent gives a real VM's stop 9 s. The VM runs during both looks.

**Test.** The unit test `GivesARealVmsStopTimeForTwoLooksAtLibvirt`. The scene with the relay failed its one run without the fix, and passed its one run with it. It is not in the suite, since it has only 0.4 s to spare either way.

**Cost.** If `ferry-qemu` hangs in a stop, its move is aborted 4 s later than before.

**Review.** A tester read it, and found no gap.
