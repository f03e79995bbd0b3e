# deploy-agent-is-as-good-as-root: an agent that runs real VMs has rights that are as good as root's

**Open.** Found by an independent reading of the documents, by a model.

**How it shows.** `libvirt.conf` gives the group `libvirt`, `CAP_SYS_PTRACE` and `CAP_DAC_READ_SEARCH` to the process that listens on the network.

**Cause.** `ferry-qemu` is the agent's child, and has its rights from it.

**No fix has been tried.** Those rights would have to move to a service of their own, which checks what the agent asks of it.

**Test.** `agent_is_as_good_as_root` is expected to fail. It only reads the units.
