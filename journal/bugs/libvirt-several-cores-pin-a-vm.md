# libvirt-several-cores-pin-a-vm: a VM with several cores in a socket could not move to QEMU 10.0

**Fixed.** It came with the fix of [libvirt-cpu-feature-is-lost](libvirt-cpu-feature-is-lost.md), and was in no release.

**How it showed.** Every destination with the newer QEMU refused the VM: "extra features: ht,cmp_legacy". A roll that brought that QEMU could not have emptied its hosts.

**Cause.** The offer has `check='full'`, with which libvirt demands that QEMU list exactly the same features. These two flags follow from the topology. QEMU 7.2 does not list them, and 10.0 does.

**Fix.** libvirt 9.0 has no way to leave a feature out of that check. So the waiting copy starts with `check='none'`, and `ferry-qemu` compares the CPU that it got with the offer's, but for those two flags.

**Test.** src/programs/qemu/checks/cpu_check_test.cc, and `test_a_vm_with_several_cores_is_taken_though_only_one_qemu_lists_their_flags` in tests/integration/test_vm_fidelity.py.
