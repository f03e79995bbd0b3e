# libvirt-guest-hung-after-a-move-on-an-emulated-host: a KVM guest hung in its kernel just after its post-copy move

**Open.** It was seen twice, and its cause is not known.

**Found by.** The step `nest` of `./dev stock 12` at `f3acdf76`, run by a model. The hosts had Linux 6.1 and QEMU 7.2, and were themselves emulated. The guest's CPU had `svm`, which it did not use.

**How it showed.** The move completed, and Ferry showed the VM as running. The guest printed nothing after its stop, and its vCPU was always busy.

**What its state showed.** This is read from registers and the stack, without symbols.
- The vCPU spun with interrupts off, on an odd sequence count that looks like that of the kernel's clock.
- It was in an interrupt's handler, nested in the same handler. The frame between them had `RFLAGS` 0x10006, so the second interrupt came **while interrupts were off.**
- The interrupted instruction lay across a page's end, where its fetch may have waited for a page. KVM had served 335 faults on the destination, so the guest had run there first.

**Cause.** Ferry injects no interrupt, so we suspect the emulator's AMD-V, which has [other faults](../stock-hosts.md#the-emulators-own-faults), or KVM. That is not proved: no control ran with QEMU's own post-copy, and the guest's memory was not compared with its source's.

**The second time,** in the step `disks` on the same kind of host, a guest without `svm` spun on an odd sequence count with interrupts off. Its console had ended **on its source, 80 s before its stop,** while only its disks were being copied.
Ferry had yet to start its other QEMU. So that hang did not come from a handover or from pages that were moved, which points to the emulator again.

**What was tried.** A second such guest made two moves through cuts on the same hosts, and stayed well. So did the run's two guests without `svm`, in three moves. No fix was tried.

**Test.** None, since it could not be repeated. Run `./dev qualify` on real hosts before you trust them.
