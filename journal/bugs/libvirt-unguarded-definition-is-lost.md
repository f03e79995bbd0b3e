# libvirt-unguarded-definition-is-lost: an agent that could not guard definitions only logged that, and took VMs

**Fixed.** Found by a review of the design, by a model. The fix was written without a compiler, and has not run yet.

**Cause.** Without the right to write in libvirt's folder there is no pin, so a `virsh define` in a handover is confirmed and stays behind. The guard failed open, as [others once did](libvirt-missing-guards-fail-open.md).

**Fix.** Such a host says that it can run no real VM, and why, unless its `vm-risks` has `unguarded-definitions`.

**Not chosen.** To call its VMs unmovable would close the gap for those that it has already. But a VM's process keeps its unit's rights for life, so only a restart of the VM could cure that, and an upgrade would strand an evacuation. Those VMs make one more unguarded move.

**Test.** `unguarded_host_takes_a_vm`. `test_an_agent_that_cannot_refuse_a_definition_hands_over_and_keeps_it` now accepts the risk, and demands what it did.
