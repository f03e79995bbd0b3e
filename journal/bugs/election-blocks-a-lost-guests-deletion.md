# election-blocks-a-lost-guests-deletion: after an election, a lost guest could not be deleted if its host had been declared dead

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** In a fleet with no power probe, a host was declared dead, and the leader changed. `ferry vm delete` of the host's lost guest then never ended, the name stayed taken, and the status said that the host's guests might well be running.

**Cause.** A new leader takes no death from the store as proof, since the store may be old. A deletion waited for that proof too.

**Fix.** A death that was recorded since the last restore is enough to end a deletion, as it was for the leader that was told. If the host returns after all with the guest running, that guest is listed again, as before. After a restore the host must still be declared dead again.

**Test.** `lost_guest_cannot_be_deleted_after_an_election` failed 3 runs of 3 before the fix, and passed 5 of 5 with it.

**Cost.** None.

**Review.** On real processes, a tester declared a frozen host dead, restarted the controller, deleted the guest and used its name again. When the host returned, both guests were listed, with a warning, and neither was harmed. With a restore and another election before it, the deletion waited, and ended once the host was back and uncordoned.
