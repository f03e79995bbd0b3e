# libvirt-saved-vm-cannot-be-restored: a VM could not be restored after `virsh managedsave`, and Nova then deleted its memory

**Fixed.** Found by a model that ran Nova 26 on the lab's libvirt.

**How it showed.** Nova suspended and resumed a VM that Ferry had moved. The resume failed, and Nova's clean-up removed the saved state.

**Cause.** The saved XML names `ferry-emulator`, which refuses every start that no enrolment awaits.

**Fix.** The restore asks the leader. libvirt's hook leaves a file that has `ferry-emulator` wait, and the census lists the domain as restoring. The leader enrols it on that host if its guest is off,
and last ran there. That is an ordinary start by uid, so it excludes any other, and an old store is dealt with as for those. For a VM that was saved with the stock emulator, the hook first changes the XML.
The cost is that a resume needs a leader, and takes some seconds more.

**What the first runs changed.** Each restore lost 4 s to a question that libvirt does not answer in a restore. One that failed left a guest that waited for ever, and kept the VM from starting elsewhere: that guest now ends.
A VM with a device that its host does not allow was refused, though it had run there: it is now restored, and is unmovable as before.

**The first fix,** which stays. As a restore begins, libvirt's hook makes a second link to the managed save. It removes that once the domain has run on this host. So whoever removes the save after a refusal destroys nothing.

**A fix that was taken back.** At first the hook gave the domain the stock emulator if it had been saved on this host. Every restore then worked, even after a reboot. But the host never hears that the VM has been enrolled and started elsewhere, so its `virsh start`, or an autostart, made a second copy. 0.4 refuses that, and P97 promises it. The cases `twin` and `twin file` now hold the hook to it.

**Not chosen.**

| design | why not |
| --- | --- |
| allowing the restore if the disks are unchanged and unlocked | A copy of the disks, a network disk or a mount without locks shows neither. |
| a hook that runs `ferry vm enrol` | It needs an admin's token on each host. An enrolment also calls libvirt, which a hook must not wait for. |
| a keeper that lets `ferry-emulator` go on, as for reverts | It knows no more of other hosts, and would not outlast a reboot. |
| keeping the guest, and its memory, until the restore | The host would not be empty, and a reboot would lose the guest. |

**A design that lost.** The leader records that the guest is saved on that host. Before it lets the name start elsewhere, that host must have given up its right to restore, on its disk, or be fenced. That changes the protocol, and a silent host would hold up every start elsewhere. Asking at the restore needs no record and no fence.

**An older gap,** now closed. A VM that was enrolled as it ran, and has not moved, still runs under the stock emulator, and its saved XML says so. libvirt restores that without asking Ferry, even after a fresh start elsewhere. The programs of 0.4 do the same: `twin enrolled` ran two copies with them too.
At first only the domain's definition told the hook, so a transient or undefined one still came back unasked. An enrolment now leaves a mark in the live `<metadata>`, which a save carries along (`transient`).
A definition still has the last word, since that is how an operator takes a domain from Ferry. The mark goes with a release, with Ferry's own move, and with `virsh migrate` to a host that has the hook. A VM that was enrolled before this version has none.

**Tried.** 16 restores, each with a random fault: a crash of the agent or the leader, or a start on another host. None ran twice, and each refusal kept the memory. Under a leader of the previous release a restore still needs `ferry vm enrol`.

**What is left.** A VM that is saved and restored within seconds of its enrolment comes back outside Ferry, since its definition has yet to change. Its guest ends only after that change, so it can't have been started elsewhere.
If libvirtd crashes in a restore, the domain stays paused, as after a crash in any start.
The agent is not told a restored VM's `<numatune>`, so it does not bind the image itself before QEMU starts.

**Not tested.** libvirt 11.3, AppArmor, and Nova itself with the link.

**Test.** `saved_vm_cannot_be_restored`, with each of its arguments, and `SavedVms` in `jobs/domains_test.cc`.
