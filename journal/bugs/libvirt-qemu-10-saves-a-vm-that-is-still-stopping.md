# libvirt-qemu-10-saves-a-vm-that-is-still-stopping: a handover by QEMU 10's dirty log ended a KVM guest

**Fixed,** by not using that log under KVM.

**Found by.** The step `nest` of `./dev stock 13`, at a load of about 250. Four handovers by that log had passed on the same hosts.

**How it showed.** The source's QEMU ended as its VM stopped, in its migration's thread: ``virtio_net_pre_save: Assertion `!n->vhost_started' failed``. Ferry reported the VM as lost.

**Cause.** This rests on that message and on QEMU's source as it is remembered. It was seen once, and not repeated.
Ferry completes QEMU 10's log with the command `stop`. That changes QEMU's state first, and then lets go of QEMU's lock while it waits for the vCPUs. Only afterwards does it stop the devices.
The migration needs no acknowledgement once the state is not `running`. So it can take the lock in between, and save a VM that is still stopping. Without vhost-net's assertion, it might miss a vCPU's last writes.
QEMU 7.2's log is not affected, since there the migration stops the VM itself.

**Fix.** Under KVM, QEMU 10's log is not used. Such a VM moves by post-copy and says why, unless the kernel tracks it on a qualified host.
The emulator's log is still used. It has no vhost-net, and none of its [checked copies](../first-move.md#exactness) differed, though the same order is possible there.

| cure that would bring the log back | what it needs |
| --- | --- |
| Keep the return path open, and send the acknowledgement in place of `stop`, so that QEMU stops the VM itself | A migration that somebody else's stop completes then waits for Ferry to close that path. That stop still has the race |
| Add `pause-before-switchover`, and continue once the stop has ended | It covers every stop. But QEMU refuses `cont` until Ferry acts, and only `migrate_cancel` ends the pause |

Either must be checked under KVM with vhost-net, hundreds of times. The checks under KVM had only run QEMU 7.2.

**Test.** `TheEmulatorOfQemu10IsTrustedOnlyWithOneBlockOfRamThatComesFirst`. A guest on the stock host then gave that reason for having no hybrid mode.

**Cost.** On Debian 13, a running VM's first move is pure post-copy, as in 0.4. So is every move from a host that is not qualified, and of a VM with `vmx` or `svm`.
