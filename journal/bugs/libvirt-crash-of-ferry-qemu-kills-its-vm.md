# libvirt-crash-of-ferry-qemu-kills-its-vm: any end of `ferry-qemu` killed a VM that Ferry had started or moved

**Partly fixed.** Found by a review of the design, by a model.

**Cause.** The kernel killed QEMU when a pipe from `ferry-qemu` closed, for the VM's whole life. Promise 1 needs that only from a Stop on. And no second process could reach that QEMU.

**Fix.** `Survival` unties QEMU while its VM is whole and is this host's to run, and ties it again before each Stop.
The library in QEMU keeps copies of `ferry-qemu`'s ends of the monitor, the errors and the pipe. If its socket closes, it calls an address at which a successor listens, and hands those over, with new descriptors for tracking.
The agent starts that successor, as it already did for an enrolled VM. A file in the guest's folder names the QEMU, and has what a dirty log has borrowed from it.
A move that has begun is refused at its stop, as after a revert, since the new process has seen none of the earlier writes.

QEMU is untied only while the agent's queries promise a successor. So under an older agent, which would report the VM as dead, it dies as before.

| design | why not |
| --- | --- |
| a handler of fatal signals that runs the program again | It needs no change to the agent, but does nothing against SIGKILL or the kernel's lack of memory |
| a keeper that holds the descriptors | One more process for each VM, and what kills one often kills both. It would also keep the old userfaultfds registered |
| leave the VM to libvirt, as a release does | The VM lives, but Ferry could not move it again before its next boot |
| enrol it as it runs | Its RAM is the guest's image, which such a guest does not have |

**What is left.** QEMU still dies with its process from a Stop until the VM has run again and libvirt has its definition, and on a destination until the move has ended there. That includes the first seconds after a start.
A source that has committed loses nothing by that unless its destination gives the VM back (`handover`). To close the rest, each step of this driver's handover would need a note, as the enrolled driver's has, and a destination's too.
A VM that ends while it has neither `ferry-qemu` nor agent is shown as lost, even if it shut down. A successor waits for libvirtd, and its guest is `unresponsive` meanwhile.

**Cost.** Four descriptors in each QEMU, one read of a small file each second, and two system calls before each stop.

**Test.** `crash_of_ferry_qemu_kills_its_vm`, whose `handover` is expected to fail.
