# libvirt-enrolled-vm-dies-with-its-old-qemu: a split VM that was enrolled as it ran was lost if its old QEMU ended

**Fixed.**

**Found by.** A model that held the documents against P92. They called it a physical limit.

**Cause.** Such a VM's RAM is private memory of its QEMU, from which the agent reads each page.

**Fix.** Before the stop, a keeper seizes QEMU's first thread with `PTRACE_O_TRACEEXIT`. Linux stops that thread as it exits, even for SIGKILL, and before the process gives up its memory or its files.
So the agent reads on, and the pipe that proves that the VM has not run stays open. The keeper lets go when the move ends, or at once if the move has not committed. It outlives the agent and `ferry-qemu`.
If the kernel takes that memory by force, as after it has run out, the reads should fail, and the VM is lost as before. That was not run.

**What we did not do.** A copy of the RAM in an image needs room for the VM twice, and would add about 0.2 s for each GiB to the stop. An open `/proc/PID/mem` does not keep a process's memory.

**Test.** `enrolled_vm_dies_with_its_old_qemu` failed in both forms before the fix. The test that such a VM is reported lost, and gets no zeros, now kills the keeper too.

**Cost.** One process is started before the stop of an enrolled VM's first move. The freeze's signal passes through it.
