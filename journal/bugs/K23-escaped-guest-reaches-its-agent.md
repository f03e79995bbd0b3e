# K23: a guest that got round its filter could read its host's key, and kill its agent

**Fixed.**

**Found by.** A check from outside, which read the code of version 0.2.

**How it showed.** A model guest with no seccomp filter read the host's key and state, and opened its agent's memory and its own control block for writing. When that block was truncated, the agent died of SIGBUS. A real VM is not concerned: libvirt runs its QEMU as another user, and QEMU is given no control block.

**Cause.** A model guest runs as the agent's user, and its own filter was all that confined it. Only the image's mapping was guarded against SIGBUS.

**Fix.** The agent starts each model guest under Landlock, which keeps it out of the agent's folders and its process. A user for each guest would have needed privileges that the agent does not have. The control block is guarded like the image: if it is truncated, that guest is killed, and its move ends.

Landlock alone was not enough. On Debian 12's kernel such a guest could still signal its agent, truncate its files by name and give it orders. Nor does any version cover a file's mode, or another process's limits and priority. So the agent also puts the guest under a seccomp filter of its own, before the guest's program starts, which refuses those calls. It is a list of what is forbidden, so it may have missed a call. A controller's key is in B21.

**Test.** `escaped_guest_reaches_its_agent`, and its variant `truncate` in both modes. Both failed as above before the fix, and passed 5 runs after it. `escaped_guest_harms_its_agent_on_6_1` runs real agents on Linux 6.1. All of its eight attempts succeeded before the filter, and none does now.

**Cost.** Starting a model guest lists a few folders. A `--guest-program` can't use files in the agent's own folders. Before Linux 6.12 it can send no signal, even to itself, so one that aborts dies of SIGSEGV; and unless Landlock is of version 9, it can connect to nothing.

**Review.** A second reader found that such a guest could abuse its sealed identity (B44).
