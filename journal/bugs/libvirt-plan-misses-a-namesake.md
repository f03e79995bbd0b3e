# libvirt-plan-misses-a-namesake: a plan counts on a host whose old definition refuses a VM

**Fixed.** No VM is harmed.

**Found by.** An independent check of the fixes for real VMs, by a model.

**Cause.** An inventory lists no [namesakes](libvirt-dry-run-misses-a-namesake.md), so `ferry plan` does not know them. And the planner does not look for the VM's UUID under another name.

**Fix.** A host's view and the inventory list its `namesakes`. The planner compares UUIDs too. `ferry plan` goes only by names.

**Test.** `plan_misses_a_namesake` failed before the fix in both forms.

**Cost.** None.
