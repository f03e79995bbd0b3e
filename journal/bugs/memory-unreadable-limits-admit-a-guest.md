# unreadable-limits-admit-a-guest: an agent that could not read its free memory took any guest

**Fixed.** Found by an independent check of the control plane, by a model.

**How it showed.** With each opening of `/proc/meminfo` made to fail, a host with 80 MiB free took a guest of 128 MiB.

**Cause.** `read_limits` took a failed read for no limit, for the machine and for each cgroup.

**Fix.** Only a cgroup's file that is known to be absent means no limit. Any other failure refuses the guest, and names the file.

**Tests.** `unreadable_limits_admit_a_guest` in tests/bugs, and `FreeMemory.AFileThatCannotBeReadIsNotTakenForPlenty`.

**Cost.** An agent that runs out of descriptors while it reserves memory refuses that move.
