# rolls-uneven-speed-halts-a-roll: hosts whose speed varies, or one very slow source, can halt a roll of sound firmware

**Open.**

**Found by.** [Rolls of uneven hosts](../width-of-a-roll.md#aborts), under fake time.

**How it showed.** With speeds that vary up to ninefold in spells, two of six rolls halted because a patched host was "much slower than before". One source at a twentieth of its speed halted one of three rolls, which blamed a sound host.
In [the model of the large rolls](../experiments/large-rolls.patch), with the default guard, two of ten rolls of 60 uneven hosts halted, and five of ten before slow hosts were begun early. So did four of four in which a move between racks had a fifth of the rate of one inside a rack, or less, with or without the rule that keeps a roll to its racks.
The lab's rolls set no limit on failed hosts, so no run on many machines has met this guard.
No guest is harmed, and an operator can retry the host.

**Cause.** By reading: a host's rate before its patch is its best single reading, which a burst inflates, while its rate afterwards is a mean over a second. So a spell at a ninth can pass for a tenth.
A held roll then sends that host nothing, so it can't show that the spell is over. The second case was not traced.

**Why it is not fixed.** A mean before the patch would let slower firmware pass than does now. To time the host again would send more guests to a patch that is in doubt. Either makes a safeguard weaker.

**Test.** None in the suite. [A patch](../experiments/uneven-rolls.patch) has the first case.
