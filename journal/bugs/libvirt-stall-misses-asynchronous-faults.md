# libvirt-stall-misses-asynchronous-faults: under KVM a guest hung for 25 s, and its stall did not grow

**Fixed.**

**How it showed.** A task waited for a page through a cut. `blocked_vcpus` showed 1, and `stall_s` stayed as it was.

**Cause.** In an asynchronous page fault a thread of the kernel waits, and only QEMU's vCPUs and main loop were sampled.

**Fix.** Each sample also reads how many faults wait at the userfaultfd. Each that is not one of those threads' counts as one blocked vCPU, as in `blocked_vcpus`. That takes in the threads of disks and of vhost too.

**Test.** src/programs/qemu/state/run_record_test.cc, in which an ordinary thread stands for the kernel's. It has not been tried under KVM.

**Checked.** An independent reading found no fault. It was not run under KVM.
