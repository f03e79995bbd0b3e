# libvirt-stall-with-spare-vcpus: the stall of a VM with room for more vCPUs left out all its waits for pages

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** A domain had `<vcpu current='1'>2</vcpu>`. A cut blocked it for 9 s, and its move showed a stall of at most 0.1 s (P42).

**Cause.** Waits were sampled only if QEMU had as many vCPUs as the domain's maximum, and the mean was taken over that maximum.

**Fix.** The vCPUs that exist are sampled, and the stall log marks the others as absent.

**Test.** `stall_leaves_out_a_vm_with_spare_vcpus`. The tester's form of it failed 2 runs of 2 without the fix. It passed 5 runs of 5 with it.

**Cost.** A slot of the stall log has one more meaning.

**Review.** A tester moved a VM with one vCPU of four, plugged in two more, and moved it back, on real processes. It ran on, in two runs of two. The stall itself was not measured. By reading, an agent from before this fix takes an absent vCPU for one that never waited.
