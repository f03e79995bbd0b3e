# libvirt-enrolment-ignores-a-volumes-owner: a domain was enrolled although libvirt would give its volume to root

**Fixed.**

**Found by.** An independent check of real VMs, by a model, as a suspicion.

**Cause.** The check of owners went by each disk's path, and a `volume` disk has none in its XML. After its first move, such a VM could not have opened its disk again.

**Fix.** libvirt is asked for each volume's path first, as it is for a move.

**Test.** `enrolment_ignores_a_volumes_owner` failed before the fix.

**Cost.** None.
