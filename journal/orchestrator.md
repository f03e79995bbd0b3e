# A command that prepares a real VM's destination

*2027-01-08*

**The problem.** The destination started its QEMU while the command before the move still ran, so that command could attach no volume or port. The XML travelled unchanged, so a console on the source's address stopped every move: 7 of 34 real domains have one.

| question | options | chosen |
| --- | --- | --- |
| which command | a new one beside `before-move-command`; or that one, made to come first | that one. A command of 0.3 could rely only on the guest not having moved. A model guest has nothing to attach, and keeps the overlap |
| where it runs | on the controller, or on the destination | the controller, which already orders one guest's commands across leaders, and reruns the undoing one |
| how it returns XML | on its output, or in a file | a file that it edits. Commands of 0.3 may print anything |
| how it refuses a host | an exit code of its own, or any failure | any failure, which already sets the guest against that destination |
| what it may change | anything that QEMU then loads; or a list | a list of the host's side. QEMU loads a state into a machine with an added device or another MAC address without a word |
| a console's address | the route to the old address; the same subnet; the agent's own | the last two, in that order. A default route could put a console on a public network |

The VM's state carries a digest of the source's XML, so a changed offer keeps the original too.

**Cost.** A real VM's move now takes the command's time and then the preparation's, where it took the longer of the two. The guest runs through both.

## A VM that is stopped and started
It had to be deleted and enrolled again, and so got a new id and lost its labels.

| option | verdict |
| --- | --- |
| its guest waits for the next `virsh start` | no command is needed, but a VM that is off would keep its memory, and hold up its host's patch |
| `ferry-emulator` asks the agent, which makes the guest again | a host can't know alone that the VM has not been started elsewhere, so this would break promise 1 |
| a new guest that is shown under the old id | after a restore, two guests would have one uid |
| the same guest goes on, as its next generation | chosen. Whatever a host still says of the last run is of a lower generation, so the existing rules ignore it |

The request must give the uid, so a late copy of the VM's first creation starts nothing. `ferry vm enrol` looks it up. A start that fails can be repeated, and still keeps the id.
A leader that has not itself seen the VM run waits for all of its hosts first, since its store may be old. At first it was enough to hear of the shutdown. But a host that missed the receipt tells of it again, so an old store could start a second copy.
No move explains the VM's new place, so the digest of its request carries a grant, as a move's id does. Without that, it was shown in conflict once the store's disks had gone back. A leader of 0.3 would overlook the uid, so the request is refused while a controller runs 0.3.
