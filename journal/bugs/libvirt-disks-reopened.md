# libvirt-disks-reopened: a VM overwrote its data disk if two disks traded names in mid-move

**Fixed.**

**Found by.** A developer who read the code of real VMs, and then proved it on running processes.

**How it showed.** Two disks traded names after the destination was prepared, or during the handover. The move completed, and the VM's writes to its system disk went to its data disk.

**Cause.** [B50's fix](B50-disks-swapped.md) checked what each QEMU had opened as it started. But QEMU opens a disk again, by its path, whenever it gives it up or takes it over.

**Fix.** Each path must still lead to the same file or device just before the stop, just after the destination has loaded the state, and before a source takes its VM back. The first two abort the move. In the third the VM stays stopped, and says why, until the names are right again. A swap in the few milliseconds between a check and QEMU's own call is not seen.

**Test.** `disks_trade_names_in_mid_move`, and its variant `stopped`. Both overwrote the data disk before the fix.

**Cost.** One `stat` of each disk in the blackout. A VM whose disk is replaced during its handover runs on neither host until that is undone.

**Review.** A tester found that it did not cover [a suspended VM](libvirt-suspended-vm-without-disks.md).
