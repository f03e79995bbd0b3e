# jobs-orphan-of-an-aborted-move: an evacuation failed because its host kept an image that nobody needed

**Fixed.**

**Found by.** Its developer, with fresh seeds of the simulator.

**How it showed.** In seed 3900909301. A guest shut itself down as it began to move, and its source aborted the move. The destination kept its unused image until it could reach the source. An evacuation of that host failed in that second, saying that it kept the image of a lost guest.

**Cause.** Such an image holds the refusal that a committed source needs, so a leader let it go only once the guest ran elsewhere in a later generation. A guest that has ended never does.

**Fix.** The leader also lets it go if the source itself has said that the move was aborted. The host still ignores that verdict if the image has ever run. An evacuation that ends within the one round trip that this takes still fails, and is safe to repeat.

**Test.** `Verdicts.AnOrphanOfAMoveThatItsSourceAbortedGoesThoughTheGuestHasEnded` fails without the fix.

**Cost.** None.

**Review.** A tester tried to break it, only by reading, and it held. The word must be the source's own, about that very move, and the destination obeys only for an orphan that has refused the guest.
A tester later ran three cases on real processes, once each, with the two hosts cut off from each other. When a source that had been declared dead came back with its move aborted, the orphan went at once. When it came back committed, the orphan stayed until the cut healed, and the guest then ran on the source and was verified. When the source's guest was killed before the handover, the move was shown as lost, the orphan stayed until the cut healed, and an evacuation of its host failed meanwhile.
