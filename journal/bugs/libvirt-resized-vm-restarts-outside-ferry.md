# libvirt-resized-vm-restarts-outside-ferry: a resized VM with a snapshot runs outside Ferry after a quick destroy and start

**Open.**

**Found by.** An independent check of the fixes for real VMs, by a model.

**Cause.** Any quick start of a domain that has snapshots is taken for a revert.

**Test.** `resized_vm_restarts_outside_ferry` is expected to fail.
