# Moving a domain out of a QEMU that Ferry did not start

## The problem
A fleet's VMs are already running. Ferry could move one only after a restart or a `virsh migrate`, because it serves pages from an image that its own emulator gives to QEMU.
So the first evacuation, which is the one that matters, had none of Ferry's promises.

A prototype read the pages with `process_vm_readv`, and got the devices from `xen-save-devices-state`. It moved a VM through a cut, byte for byte, and had these faults:
it searched QEMU's heap for the RAM blocks, it heard no events, its hold on the old copy ended with `ferry-qemu`, the VM was reported dead if that process died, and the old libvirt gave the disk to root.

## A driver of its own
The prototype put `is_foreign()` into `Vm`, `Ram` and `Process`. But such a VM is only ever a source, and must outlive its process, so it shares little with them.
[`EnrolledVm`](../src/programs/qemu/enrolled/enrolled_vm.h) has three stages, and notes each in the guest's image before its first step. The image holds nothing else but the layout, and lasts as long as the control block.
The agent starts a new `ferry-qemu` for as long as that QEMU lives. The control block gets a format of its own, so an agent of 0.3 can't take the empty image for zeros.

## Holding the old copy
| option | outlives its holder | why not |
| --- | --- | --- |
| SIGSTOP | yes | SIGCONT and a waiting `virsh resume` ran the VM, in the prototype |
| `ptrace` of the main thread | no | the prototype's way |
| either, and watch QEMU's CPU time | | argued: a SIGCONT, or the tracer's death, wakes threads without running the VM. A false alarm loses the VM |
| `pmemsave` into a pipe that nobody reads | yes | argued: QEMU owes libvirt an answer for the whole move. A libvirtd that had restarted would get it, and could end the VM |
| **a detached `dump-guest-memory` into such a pipe** | yes | chosen |

QEMU refuses `cont` while a dump is under way. It keeps both ends of the pipe, so no process of Ferry's need live. The pipe is the proof too: it has a writer exactly as long as the dump lasts.
The agent polls it after each read, and sends no page and no zeros unless it is still held. A test kills the agent and `ferry-qemu`, sends SIGCONT, and sees `cont` refused. It then empties the pipe as root and runs the VM, and the next agent reports that.
QEMU is frozen as well, so that libvirt's other commands wait.

**A wrong guess** was that libvirt ignores the end of a dump that it did not start. libvirtd 9.0 ended at that moment in a test in which it had restarted, and so had lost the handover's lock.
It does not while the domain has a long job, so the release begins one if there is none.

## What libvirt believes
After a plain `stop`, libvirt has the domain as `paused`, and confirms a `virsh suspend` without a word to QEMU. The move would lose that command. Ferry's own QEMUs are [shown as `pmsuspended`](libvirt-view.md) by their library.
Here `ferry-qemu` copies QEMU's end of the monitor's socket with `pidfd_getfd`, and writes the same event to it. That also gives an exact check: any resume between the stop and the hold wakes the domain in libvirt's eyes.
There is no library to refuse a `virsh dump` that begins between that event and the lock. As in [that bug](bugs/libvirt-dump-in-a-handover.md), it left the VM paused.
Now the domain stays shown asleep until the dump is over, so nobody can suspend it, and Ferry then runs it. To take the lock first would close this gap and open another:
argued from libvirt's source, a `virsh suspend` passes the lock, and is undone when the lock is lifted.

Events come through libvirt, and are lost while it is down. So the VM's state is asked for each second, and again under the lock. Only resets and the power button depend on events.
A `virsh reboot` from before the enrolment powered the VM off after its move. libvirt notes that it owes a reset only in the domain's status file, which only root can read. But anybody can see when it was written.
So each time that Ferry begins to listen, it counts the usual 5 minutes from that write. To count them from the enrolment would have delayed every VM.
A second `virsh reboot` may write nothing if the guest has ignored the first, so that one [needed another sign](bugs/libvirt-second-reboot.md).

## Finding the RAM
`info ramblock` names the blocks, `info mtree -f` says where the guest sees each, and `gpa2hva` gives the address. Four places in each range are then read both by `xp` and by us, at the enrolment and at each offer.
That can't place a block that the guest has not mapped: the cards' ROMs, and the ACPI tables that firmware reads through `fw_cfg`. Those are left out, and the destination keeps its own.
Only firmware reads the tables, so the VM waits until a vCPU has been seen in a kernel or in user mode. To have QEMU's own migration send them would have meant reading all of the RAM first.

From QEMU 8.0 on, `info ramblock` (which is `x-query-ramblock`) prints every address, so under 10.0 the ROMs and the tables travel too. At the enrolment each mapped range must be where that list says, and read alike.
That is about 80 commands. Repeated at each offer, they outlasted the agent's patience on an emulated host, where a command took 0.2 s, and the VM never moved. So an offer only demands that the list still has the RAM where it was.
QEMU 10.0 needed no other change. To qualify another version, add it to the list and run `test_running_domains.py`.

## The disk's owner
libvirt gives a disk back when its QEMU ends, unless that was a migration's source on shared storage. Ending it by a migration's last step would cover the usual case, but not a crash, and the agent may not `chown`.
So a disk is refused unless QEMU could still write it and the agent read it, and an ACL cures that. The agent can't read `qemu.conf` or the owner that libvirt remembers, which is why `--owners-stay` exists.

## A TPM's state
A libvirtd that restarts in a handover takes the domain for transient. When QEMU was then killed before the destination had loaded the state, libvirt erased the emulated TPM's only copy.
It goes by the live domain's `persistent_state`, which can't be changed. So a domain that was started without it is refused, and comes under Ferry by a migration or a restart.

## Hybrid mode was not built
It [came later](first-move.md), by a way that is not among these.

Tracking writes needs a userfaultfd that QEMU itself has made. The prototype borrowed its main thread for that, and a crash at that moment could have ended the VM.
Digests need no tracking, but then nothing bounds what changed since the last sweep. All of the memory must be compared in the stop, which grows with the VM, or after the commit, while the destination's copies stay unusable.
The second is a change to the protocol, for one move in a VM's life.

## What was not checked
Any VM of over 512 MiB. KVM, AppArmor and NFS ran only on [emulated hosts](stock-hosts.md#a-large-vm-that-was-running-already). The page path makes a system call for each page to look for zeros, and one more copy; its speed was not measured.
