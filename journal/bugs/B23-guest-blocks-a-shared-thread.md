# B23: a guest could block a thread of its agent, and so freeze every move on its host

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** An incoming guest cleared `O_NONBLOCK` on its userfaultfd. Another guest then waited for a page for ever, while the agent went on answering. Reading the code for twins showed a second way, which a script confirmed: QEMU writes to its image's descriptor from a page that never comes.

**Cause.** The agent's copy of the userfaultfd shares its flags with the guest's, and the one thread that reads all faults slept in `read`. In the second way the kernel holds the image's lock during the write, and the agent's shared threads wait for it in `lseek` or `pwrite`.

**Fix.** The agent no longer relies on the flag. It reads with `RWF_NOWAIT`. Before Linux 6.10, where a userfaultfd refuses that, a timer interrupts the read after 0.5 ms. A guest that has cleared the flag is then ignored for 100 ms, and counted. Once QEMU has mapped its RAM, all its descriptors of the image are replaced by ones that can do no I/O, and its user may not open the file again. A model guest's filter already forbids such writes.

**Test.** `guest_hangs_its_agents_fault_thread`, `guest_hangs_the_fault_thread_before_6_10` (on Linux 6.1) and `qemu_holds_its_images_lock`. Each failed before its fix. The second was then made to wait for the other move's end, and to fail once the thread has slept for 10 s, since a loaded emulator needs more than its fixed 45 s. Each case then passed 5 runs of 5 on a loaded machine.

**Cost.** Before 6.10, two more system calls for each batch of faults. There a hostile guest can still delay other guests' faults by up to 0.5 ms each.

**Review.** A second reader suspected the image's lock too, and then read both fixes. They noted that the second holds only if QEMU runs as neither root nor the agent's user, which security.md now says.
