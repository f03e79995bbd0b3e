# libvirt-running-domain-is-not-taken: domains that libvirt moves could not be enrolled

**Partly fixed.** Found by a model that used Ferry as its user would.

**How it showed.** On a host that was overcommitted by half, none of three domains could be enrolled. Nor could one with `qemu:commandline`, or with a space or over 63 letters in its name.

**Cause.** The leader and the agent each asked for room, though the domain had its memory already.

**Fix.** A guest that stands for a running domain of its host needs no room. For the others, see [the design](../readiness.md#names).

**Cost.** In a cell that overcommits, an enrolled VM has small pages after its move.

**Test.** `running_domain_is_not_taken`.
