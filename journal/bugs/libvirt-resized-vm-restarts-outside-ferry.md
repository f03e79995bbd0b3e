# libvirt-resized-vm-restarts-outside-ferry: a resized VM with a snapshot runs outside Ferry after a quick destroy and start

**Fixed.**

**Found by.** An independent check of the fixes for real VMs, by a model.

**Cause.** Any quick start of a domain that has snapshots is taken for a revert.

**Fix.** A new run is taken for a revert only if some snapshot has its size and its emulator. libvirt's event would be surer, but listening for events turns keep-alives on for every connection of `ferry-qemu`, and an arrival's job must outlast a hung libvirtd.

**Test.** `resized_vm_restarts_outside_ferry` failed before the fix.

**Cost.** None.
