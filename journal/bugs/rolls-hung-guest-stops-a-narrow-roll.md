# rolls-hung-guest-stops-a-narrow-roll: one hung guest kept a roll of width one from all other hosts

**Fixed.** Found by an independent check of rolls, by a model, as a lead.

**How it showed.** The roll stayed on the guest's host for the 900 s of the test, and gave no reason.

**Cause.** A host that is being emptied takes one of the roll's places, and a hung guest never leaves.

**Fix.** After a minute with only unresponsive guests, the host reopens until they answer, and the job's reason names it.

**Cost.** None.

**Test.** `HungGuests.OneOnAnUnpatchedHostKeepsNoOtherHostFromItsPatch`.
