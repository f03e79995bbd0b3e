# libvirt-running-enrolled-vm-is-shown-as-stopped: a running enrolled VM was shown as stopped if libvirtd died inside its handover

**Fixed.**

**Found by.** Reading, after [an earlier fix](libvirt-enrolled-vm-is-misreported-without-libvirt.md).

**Cause.** The driver called the VM stopped from the first step of a handover until libvirt had undone the last, so that the agent would go on asking it to run.

**Fix.** A handover that has not reached its `stop` shows the VM as running, and the driver undoes it by itself. If libvirtd dies with the `stop` or the `cont` under way, only QEMU knows the result.
The keeper of libvirtd's end of the monitor already asks QEMU a last question. That is now `query-status`, and it passes the answer on. The answer changes only what is shown, and who repeats the undoing.

**What is left.** A keeper that an earlier `ferry-qemu` of that VM started has nobody to tell. A death of libvirtd at the `stop` itself then still shows the VM as stopped.

**Test.** `running_enrolled_vm_is_shown_as_stopped` failed before the fix in both forms.

**Cost.** None.
