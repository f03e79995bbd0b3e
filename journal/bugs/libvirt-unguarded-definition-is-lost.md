# libvirt-unguarded-definition-is-lost: an agent that can't guard definitions only logs that, and takes VMs

**Open.** Found by a review of the design, by a model.

**Cause.** Without the right to write in libvirt's folder there is no pin, so a `virsh define` in a handover is confirmed and stays on the source. The package grants that right, so this takes a host that was set up in another way.

**Tried, and taken out.** In [this patch](../experiments/unguarded-host-takes-no-vm.patch) such a host says that it can run no real VM, unless its `vm-risks` has `unguarded-definitions`.
An independent check, by a model, then tried to enrol a running domain there, and was refused. The same rule guards every creation, which includes an enrolment and the restore of a saved VM.
So a host that 0.4 could empty could no longer be emptied, and a fleet of such hosts would lose its destinations as it was upgraded in mid-job. That is worse than the harm, which needs a `define` within one handover.

A second try must refuse only arrivals and new VMs, and the planner must know of that. The patch needs the constant `HostSettings::kUnguardedDefinitions`.

**Test.** `unguarded_definition_stays_behind` is expected to fail.
