# rolls-flapping-rack-loses-its-witness: a roll patches all of a flapping rack, and then halts for its flaps

**Open.** Found by a model, with a new unit test. It has not been shown on real processes.

**How it showed.** A switch was down for 5 s in every 25. The roll patched the rack's three hosts between the outages, and later failed all three as silent.

**Cause.** Only an unpatched host shows that an outage is not the patch's doing. A rack is set aside only once it has flapped for five minutes, and its last such host may be gone by then.

**A likely fix.** Begin no rack's last unpatched host soon after its second outage. One outage must not be enough, or each reboot of a switch would cost a roll five minutes. No fix was tried.

**Test.** `SilentRacks.OneThatFlapsKeepsAHostThatShowsThePatchIsNotToBlame` is an expected failure.
