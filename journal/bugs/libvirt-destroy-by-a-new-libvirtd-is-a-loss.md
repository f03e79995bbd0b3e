# libvirt-destroy-by-a-new-libvirtd-is-a-loss: a `virsh destroy` was called a loss if its libvirtd died before QEMU had greeted it

**Fixed.**

**Found by.** Reading, after [an earlier fix](libvirt-destroy-shows-as-lost.md).

**How it showed.** libvirtd restarted while a QEMU was stopped, obeyed a `virsh destroy`, and died. The VM was `lost`, for a signal from an unknown process.

**Cause.** The library in QEMU knew only the libvirtd that QEMU had greeted last.

**Fix.** It notes the last four processes whose connections QEMU has accepted. After a signal it also accepts those that still wait, since QEMU is about to exit.

A VM that was enrolled as it ran has no such library, and was called lost whenever libvirtd died between its signal and its event. Its driver now finds the sender in libvirt's log of that QEMU, and compares it with the last libvirtd that it saw connected.

**What is left.** For such a VM, a libvirtd that dies before the driver's next look is not known.

**Behind virtlogd.** The form `enrolled` was run once with a real virtlogd in the lab. The VM was `shut_down`, and `lost` both with another's signal and with the log out of reach. That has not run under AppArmor, or with the agent as its own user.

**Test.** `destroy_by_a_new_libvirtd_is_a_loss` failed 3 runs of 7 before the fix, since QEMU's monitor races with its exit. Its form `enrolled` failed its one run. `stranger` checks that another's signal is still a loss.

**Cost.** None.
