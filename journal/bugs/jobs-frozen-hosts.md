# jobs-frozen-hosts: firmware that froze each whole host once reached every host

**Fixed.**

**Found by.** A check by somebody who played an operator.

**How it showed.** [An operator's check](../independent-check-0.3.md#a-second-operator) froze each patched host for 6 s. Each freeze held the roll, each hold ended, and the roll completed.

**Cause.** A silence that had passed counted for nothing, since a switch's reboot looks the same at the host.

**Fix.** It doesn't look the same at the rack. A patched host that falls silent while another of its rack is heard widens the roll no further, and fails once that has happened to half of the patched hosts, and two at least. This can't tell in a rack of one host, and a freeze of under 3 s only holds the roll.

**Test.** `firmware_freezes_each_host_once` froze 5 of 5 hosts before the fix, and now halts at two. Each case then passed 5 runs of 5, on a loaded machine. `Rolls.APatchThatFreezesEachHostOnceHaltsTheRollButASwitchsRebootDoesNot` also shows that a rack's silence doesn't count.

**Cost.** Early in a roll, two patched hosts whose own links or agents fail for 3 s halt it, for an operator to look. A host's record has one more field.

**Review.** On real processes, a tester killed the controller after each freeze, and the roll still halted. There was one gap: a freeze counted for nothing if the leader changed before it had ended. With an election in every freeze, the roll completed. [That is fixed](jobs-election-forgets-a-freeze.md).
