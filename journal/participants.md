# One handover for both drivers

## The problem
The two drivers of `ferry-qemu` each spelt out offer, stop and undo by hand, and named each device themselves. A fix to one was easily missed in the other, and local disks would have had to be written twice.

## Options
| option | result |
| --- | --- |
| one driver | They hold QEMU in different ways: one by a library in it, and the other by a dump that never ends. |
| one call for each participant's whole stop | It changes the order. The disks act before libvirt's lock and again after it, and the driver's own work lies between. |
| a virtual function for each moment | 17 functions, most of them empty in every participant. |
| **four functions that each take a step, with the driver last at each step** | Chosen. It gave both drivers' present orders with no exception in the walk. |

## The order
| step | the participants | then `started` | or `enrolled` |
| --- | --- | --- | --- |
| offer: look | the disks' storage answers | lists the files | ends any log, and looks at the VM |
| offer: describe | the definition is described | looks for blockers | finds the blocks of RAM |
| offer: remember | the disks' nodes and sizes | gathers facts | |
| stop: give up | the definition is pinned; the UEFI variables' disk answers | | notes the stage |
| stop: lock | the disks' paths | locks libvirt out | locks libvirt, and looks at the VM |
| stop: compare | the disks' nodes and sizes | looks for blockers | gets its files ready |
| stop: save | the bitmaps are copied | saves | covers the disks, and saves |
| stop: hold | the leases are released | freezes QEMU | holds and freezes QEMU |

An undo and a finish are not walked from end to end. What a driver must undo depends on how far it got, so it names each step itself.

Two things differ from before, and neither can be seen from outside. At an offer the enrolled driver now reads the disks' sizes before their nodes, by the same two commands.
And after a failed stop it closes its own connection to libvirt after the undo, and not before.

## What it cost
The lines that it deletes from the drivers are fewer than those that it adds. The gain is that each check stands once.
The drivers still give different words for a disk that was resized, which is why `if_resized` exists.

Another model compared the old order with the new, line by line for the started driver, and found no other difference that matters. Its effect on the blackout is not measured.
