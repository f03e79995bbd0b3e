# rolls-canary-is-proven-by-a-suspended-vm: a VM that executed nothing proved a canary

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** The roll sent its canary only a suspended VM, and firmware that resets running guests reached every host.

**Cause.** Any guest that had all its pages counted.

**Fix.** Only a guest that executes counts, or is sent to try a canary. That leaves out one that is suspended, asleep, stopped or hung. A real VM now reports that it is asleep.
That report was not run on a sleeping VM, and a VM whose driver is of 0.4 does not make it.

**Cost.** One new field in a guest's status and in its host's report.

**Test.** `canary_is_proven_by_a_suspended_vm`, and `Soaks.ASuspendedGuestProvesNothing`.
