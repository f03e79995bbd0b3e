# deploy-start-vm-starts-a-second-copy: `start-vm` started a second copy of a VM that ran on another host

**Fixed.**

**Found by.** An independent check of the store and the examples, by a model.

**Cause.** An orchestrator defined and started a VM on one host twice, and Ferry had moved it in between. The leader took the second enrolment for a repeat, and `ferry vm enrol` called any living guest enrolled. Nothing changed the definition's emulator, so the stock QEMU started.

**Fix.** The command fails unless the guest is on the named host, and for a repeat it must still be waiting there. That also ends its claim that a VM is enrolled whose end the leader has yet to hear of. `start-vm` starts no domain that lacks Ferry's emulator.

**Test.** `start_vm_starts_a_second_copy` failed before the fix.

**Cost.** An operator who has copied the example must copy it again.
