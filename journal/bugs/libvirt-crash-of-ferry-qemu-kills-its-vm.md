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

**An independent check,** by a model, on real processes under emulation, at a load of 50 to 250:

| scene | result |
| --- | --- |
| A source's `ferry-qemu` is killed before every third command to QEMU 10, in a move by its dirty log; then before every fourth from the log's start, with its agent and libvirtd | 34 kills. Each VM ran on with nothing of the log left and then moved, or had died with its QEMU in the stop |
| Under a leader, either side or both are killed at a hold point or a random moment, mostly with the agent, libvirtd or both | 46 kills. No two QEMUs of a VM were seen to run together, and none ran while its guest was shown as lost. 35 VMs moved again. 11 were lost, each after its destination's process had been killed |
| The VM is destroyed, saved, deleted, released, suspended, reverted or stopped by full storage around the crash; 25 crashes in a row; its folder is removed | As documented. QEMU kept no more descriptors |
| The agent goes back to 0.4, and forward again | QEMU is tied under 0.4, and untied again afterwards |

It changed one rule. A copy that somebody resumes after its commit could have looked as if it were at rest, so the move's record now forbids the untying too. That was found by reading, and no test sets its scene.
A successor also rewrote the guest's record as if the VM had booted there, so the lab saw a second start. The notes now say that it arrived.
A move that is ordered before the successor has taken over is aborted at its stop too, although it missed nothing. Nothing has run under KVM or AppArmor.

**Test.** `crash_of_ferry_qemu_kills_its_vm`, whose `handover` is expected to fail, and `test_a_successor_clears_away_the_log_of_a_ferry_qemu_that_has_crashed`.
