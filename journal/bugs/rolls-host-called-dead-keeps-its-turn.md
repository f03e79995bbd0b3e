# host-called-dead-keeps-its-turn: a roll patched a second canary when a host came back from the dead

**Fixed.** Found by the simulator's new rule for canaries, in one seed of 60,000.

**How it showed.** A host fell silent just as its turn had come, and was declared dead. Another became the canary. The first came back, was uncordoned, and was patched at once.

**Cause.** A dead host gave up its place, but stayed in the stage in which a host already has one.

**Fix.** It goes back to being emptied, and so asks for a place again.

**Cost.** None.

**Test.** `Places.AHostThatIsCalledDeadAsItsTurnComesAwaitsAnother`, and the simulator's check "one canary", with `--policies`. It has not been shown on real processes.
