# libvirt-unwatched-end-is-a-loss: an enrolled VM that was shut down while it had no `ferry-qemu` was called lost

**Fixed.**

**Found by.** A model that held the documents against P149.

**Cause.** An agent that found QEMU gone started no new process, and only that process can ask libvirt why a domain is off.

**Fix.** It starts one last process, unless the earlier one has written why the VM died, or a move or a deletion is under way.

**Test.** `enrolled_vm_that_ends_unwatched_is_lost` failed before the fix. Its form `killed` checks that a death is still one.

**Cost.** Such a death is reported about 2 s later.
