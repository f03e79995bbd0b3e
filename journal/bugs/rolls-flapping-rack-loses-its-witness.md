# rolls-flapping-rack-loses-its-witness: a roll patched all of a flapping rack, and then halted for its flaps

**Fixed.** Found by a model, with a new unit test.

**How it showed.** A switch was down for 5 s in every 25. The roll patched the rack's three hosts between the outages, and later failed all three as silent.

**Cause.** Only an unpatched host shows that an outage is not the patch's doing. A rack is set aside only once it has flapped for five minutes, and its last such host could be gone by then.

**Fix.** After one outage, the roll takes one host of the rack after all others that can go. After a second, that host waits until the rack has been heard for twice as long as between the two. The second rule alone did not pass the test.

**Cost.** A roll ends up to five minutes after its last flap. [A later fix](rolls-faulty-switch-halts-a-roll-later.md) covers a rack whose last host is patched before its second outage.

**Test.** `SilentRacks.OneThatFlapsKeepsAHostThatShowsThePatchIsNotToBlame`.
