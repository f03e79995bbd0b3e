# libvirt-no-move-to-qemu-10: no VM with a writable disk file could move to a host with QEMU 10.0

**Fixed.**

**How it showed.** Each attempt stopped the VM, and was then refused with "QEMU can't take over". The VM ran on at its source.

**Cause.** From 10.0 on, a destination's QEMU takes its disks only when the VM first runs. That version also deprecates migration to a file's descriptor, by which Ferry saved a VM.

**Fix.** Such a QEMU is told to take its disks within the `Load`, so the check of their locks stays before the commit. It saves to a socket, from which `StateCollector` fills the file.

**Test.** src/programs/qemu/started/state_collector_test.cc covers the socket. tests/integration/test_stock_hosts.py moves a VM with a disk under QEMU 10.0, and fails without either half of the fix. It was also checked by running seven tests of real VMs with QEMU 10.0, from the backports, mounted in 7.2's place. QEMU 11 has not been tried.

**Checked.** An independent attempt moved a suspended VM with a disk from 10.0 to 10.0, to 7.2 and back, then resumed it and moved it again. All completed. It also found [libvirt-several-cores-pin-a-vm](libvirt-several-cores-pin-a-vm.md).
