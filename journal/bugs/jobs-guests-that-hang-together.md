# jobs-guests-that-hang-together: a roll goes on after several guests have hung together on a patched host, and woken

**Open.** It was found by the last check of the promises, and no fix was tried.

**Found by.** The check of the promises, with seed 41004.

**How it showed.** Firmware hung three guests on a patched host, for up to 13 s. The roll was held for as long as they hung. They woke, and it patched the next host. P69 says that a roll halts at guests that stop working on patched hosts.

**Cause.** A host's first hang is forgiven once it is over, since guests also hang for reasons of their own, and [the guide](../../docs/guides/rolls.md#when-it-halts) says so. Hangs that overlap count as one. The roll still halts if they last for five minutes, come again, or come on half of the patched hosts.

**What might mend it.** Count each guest that hangs, and not each spell.

**Test.** `roll_goes_on_after_guests_hung_together`, which is expected to fail.

**Cost.** None.
