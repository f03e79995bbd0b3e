# Leaving Ferry, and coming back

**Problem.** A fleet could not try Ferry with a way back. `ferry vm delete` ends a VM, and a VM that Ferry had moved named `ferry-emulator`, so libvirt's own migration was refused.
A VM that something else had restarted or migrated was an unknown domain, and failed a roll. Nothing here has been measured yet.

## A release is a shutdown that spares the VM
`ferry-qemu` gives the definition the stock emulator, marks the live XML, unties QEMU, and says that the guest has shut down, in words that hosts and leaders know.
So no new state reaches the judge, the store's recovery or an older leader, and the guest keeps its uid and labels for its next enrolment.

| option | why not |
| --- | --- |
| a deletion with a flag | An older agent would overlook the flag and kill the VM. A deletion also outlasts its leader, so one that lost its flag in an old store would too. |
| keeping `ferry-qemu` alive beside a released VM | The VM would still die with a process of Ferry's. |
| moving the VM into a stock QEMU | That is a migration, with its risks, and needs room. |

**The lifeline.** The kernel kills QEMU when a pipe closes, because QEMU's end has `O_ASYNC`. That flag belongs to the open file, so `ferry-qemu` keeps a copy of that end and clears the flag.
One that is older has no such copy, and refuses.

**The live XML** can't lose its emulator. libvirt lets a hook replace the XML of an incoming migration or a restore, and lets anybody set `<metadata>` on a running domain. So the hook swaps the emulator where it sees the mark.
Letting `ferry-emulator` see the mark would need a file that a confined QEMU may read, and would leave Ferry's program in the XML for good.

**What is left.** A `ferry-qemu` that dies between the release and its answer has its guest called lost, though the VM runs on. The RAM of a released VM stays on the agent's tmpfs until its QEMU ends.

## A stray is enrolled only when it is in a job's way
Enrolling every stray at once would take back a domain whose operator has changed its emulator, as the guide has always said that they may. It would also undo a `virsh migrate` that was meant to clear a host.
A job needs the VM only on its own hosts, so the leader enrols it there, through the ordinary rules of a creation. A cordoned host accepts that, unless it has said "safe to reboot".
