# K23: a guest that got round its filter could read its host's key, and kill its agent

**Fixed.**

**How it showed.** A model guest with no seccomp filter read the host's key and state, and opened its agent's memory and its own control block for writing. When that block was truncated, the agent died of SIGBUS. A real VM is not concerned: libvirt runs its QEMU as another user, and QEMU is given no control block.

**Cause.** A model guest runs as the agent's user, and its own filter was all that confined it. Only the image's mapping was guarded against SIGBUS.

**Fix.** The agent starts each model guest under Landlock, which keeps it out of the agent's folders and its process. A user for each guest would have needed privileges that the agent does not have. The control block is guarded like the image: if it is truncated, that guest is killed, and its move ends.

What Landlock covers depends on the kernel. Before 6.2 such a guest can still truncate files by name, before 6.12 it can signal the agent, and only the newest kernels keep it from the agent's local socket. We ran the test only on one of those. A controller's key is in B21.

**Test.** `escaped_guest_reaches_its_agent`, and its variant `truncate` in both modes. Both failed as above before the fix, and passed 5 runs after it.

**Cost.** Starting a model guest lists a few folders. A `--guest-program` can't use files in the agent's own folders.

**Review.** A second reader found that such a guest could abuse its sealed identity (B44).
