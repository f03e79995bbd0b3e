# libvirt-missed-reboot-holds-too-briefly: a `virsh reboot` that Ferry had missed held an enrolled VM for only 5 minutes

**Fixed.**

**Found by.** Reading, as the twin of [the same bug in other VMs](libvirt-slow-reboot-stays-off.md). A slower guest that then moved stayed off.

**Cause.** Only libvirt's status file says that it owes a VM a reset. The packaged agent could not read that file, so it guessed, and a guess must not hold a VM for ever. An agent that could read it kept the same limit.

**Fix.** `libvirt.conf` gives the agent `CAP_DAC_READ_SEARCH`, and a note that shows a reboot holds the VM until its reset. The agent could reach any file through libvirt already.
A model guest inherited the agent's ambient capabilities, and now gets none.

**Test.** `missed_reboot_holds_a_vm_too_briefly` failed before the fix.

**Cost.** The operator must copy `libvirt.conf` again. A guest that has ignored a reboot needs `virsh reset` before its first move, as any other VM does.
