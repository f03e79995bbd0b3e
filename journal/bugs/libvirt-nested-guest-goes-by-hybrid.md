# libvirt-nested-guest-goes-by-hybrid: a VM that could run VMs moved in hybrid mode

**Fixed.** Found by an independent check of real VMs, by a model.

**How it showed.** A VM with `svm` moved in hybrid mode by default. By the kernel's source, the processor writes a nested guest's APIC page by its physical address, which no tracker sees.

**Cause.** Only the guide's advice kept such a VM from that mode.

**Fix.** `ferry-qemu` asks QEMU whether the CPU has `vmx` or `svm`. If so it refuses to track writes, and the leader picks post-copy and says why. A VM under KVM whose older process does not say is treated alike.
Under emulation every write is seen and the default CPU has `svm`, so there the feature counts only if the domain asks for it.

**Cost.** Under KVM with `nested` on, a VM with `host-model` or `host-passthrough` loses hybrid mode until the feature is turned off.

**Test.** `vm_that_can_run_vms_goes_by_hybrid` under emulation, `nesting_test.cc` with a made-up monitor, and the leader's `UnderKvmOnlyOneThatIsKnownToRunNoVmsMovesInHybridMode`.
**Nothing was run under nested KVM.** The missed write itself has never been shown, and no VM with a nested guest was moved.
