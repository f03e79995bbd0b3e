# Leaving Ferry, and coming back

**Problem.** A fleet could not try Ferry with a way back. `ferry vm delete` ends a VM, and a VM that Ferry had moved named `ferry-emulator`, so libvirt's own migration was refused.
A VM that something else had restarted or migrated was an unknown domain, and failed a roll.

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

**A crash before the answer.** As first written, a `ferry-qemu` that died then had its guest called lost. That of an enrolled VM was replaced, and took the definition back.
It now prints the words of the release, which its agent reads as it does any cause of death. No order of the leader's ends such a VM.

**A release just after a move** left a QEMU that refused `virsh migrate` for good, in the first real run. After a handover QEMU refuses that command until `ferry-qemu` has seen libvirt at rest,
and nobody was left to see it. A release now waits for that, and gives back whatever a dirty log has borrowed.

**Tried.** Some 55 releases of enrolled and moved VMs, each with a random fault within about a second: a crash of the agent, the leader, libvirtd or an enrolled VM's `ferry-qemu`, or a move.
Each VM ran on, on one host, and was then either released or wholly Ferry's. An agent or a `ferry-qemu` of the previous release refuses, and says why. A leader of that release shows the guest as shut down.

**What is left.** The RAM of a released VM stays on the agent's tmpfs until its QEMU ends.

## A stray is enrolled only when it is in a job's way
Enrolling every stray at once would take back a domain whose operator has changed its emulator, as the guide has always said that they may. It would also undo a `virsh migrate` that was meant to clear a host.
A job needs the VM only on its own hosts, so the leader enrols it there, through the ordinary rules of a creation. A cordoned host accepts that, unless it has said "safe to reboot".

A policy for unmovable guests could skip a stray's host, or run a command that shuts it down, before its enrolment had ended. So a stray counts for policies, dry runs and `ferry readiness` only once something is known to stand against its enrolment.
