# Working under an orchestrator

**Problem.** With Debian 12's Nova, a move by Ferry left Nova's record on the old host. A deletion then erased a running VM's disk, and a hard reboot could start a second copy.
A trial driver of 25 lines kept both records right, but needed an admin's token on every host, and could not pass on Nova's XML.

## Every move waits for an approval
There is one path, whoever wants the move. Ferry plans it, the driver on its source approves it with the destination's XML, and Nova does its own part before and after.
If Ferry wanted it, the driver first asks Nova for that migration. If Nova did, the driver first gives Ferry a job.

| option | why not |
| --- | --- |
| XML in a job's request | A job is stored, and may try many moves over hours, while the XML is good for one offer and has passwords. A roll's moves would need a second way. |
| the controller's command before each move | It needs Nova's credentials on the controllers and a sign back from the source, and applies to every guest. It stays, for fleets with no driver. |
| a roll that has Nova's own migration make each move | The guests would get none of Ferry's survival of cuts. |
| a policy in place of the label `approved_by` | Only one policy applies to a guest, so each would need the key, and to forget it would be unsafe. The cost of the label is that an older leader overlooks it. A host's token is refused until every controller is new, so the driver can't set it too soon. |
| Ferry's planner learns Nova's filters | They are plug-ins. A refusal costs one aborted move that has copied nothing. |

A preference is soft: the other hosts count as hopeless for that guest. A hard one could leave it with nowhere to go, and fail the job.

## A crash of nova-compute
Nova calls every migration that it finds at its start a failure, and keeps the source in the record. libvirt's migration dies with the service, but Ferry's does not.
So the driver saves a note before it approves a move, with what Nova's last steps need. The next service replaces the manager's `_reset_live_migration` for those instances, and follows the move.
That and the manager's other private methods tie the package to one release of Nova.

**What is left.** A crash before the driver is called is Nova's own, and leaves its allocation to `nova-manage placement audit`. Each host asks its leader three questions every 5 s, which has not been tried at 6,000 hosts.

## What Nova's source and the first runs showed
| as first written | what went wrong | now |
| --- | --- | --- |
| A closed host used the libvirt driver's `_set_host_enabled`. | That also stops the driver from unmounting volumes, just as a host is emptied. In the lab it disabled the wrong service, and the roll never ended. | The driver disables the service itself. |
| A deletion that came too late raised an ordinary error. | Nova then removes the ports of the VM that runs on. | It raises the one error after which Nova does not. |
| A deletion went on as soon as the move was aborted. | By reading, Nova's rollback could give allocations back to an instance that had gone. | It waits for the rollback. |
| Nova saw `pmsuspended`. | By reading, its periodic check stops such an instance if it has no task, as just after an abort. | The driver says "paused". |
| A refused resume raised an ordinary error. | The instance went to ERROR. | It stays suspended. |
| The end of a rescue used the XML that Nova had kept. | That names `ferry-emulator`, which refuses a start that nobody awaits. | The driver takes that out. |

**What the suite runs.** At first it ran no scene, since each had passed only one to three times. Four then passed ten times of ten, at a load of 100 to 310, and they run side by side in the stage `parallel`.
The slowest of those runs took 239 s, and the roll takes about 55 s at a load of 60. The other eight are left to `./dev nova`, for the suite's time.

## Local disks
Both compute services are one process, and each must see its own host's files at one path. So the rig [changes the thread's mount namespace](../tests/nova/own_storage.py) whenever another host's driver runs.

The first run showed that an instance with a swap disk could not move. Nova formats that disk's base on each host, so the two differ, and Ferry rightly refuses to put an overlay on another base.
libvirt copies only the overlay, and does not look.

| way out | verdict |
| --- | --- |
| Take the destination's base as it is | It would change what the guest reads, such as a file system's UUID. |
| Pull the base into the overlay before the move | Exact, but it rewrites a tenant's disk chain behind Nova's back. Not tried. |
| Leave such an instance to libvirt | Chosen. It moves as it did without Ferry, and a roll with one ended by itself. Its copy does not resume after a cut. |

## A token for one host
The leader judges it, as part of the command, since a guest may move between a controller's look and the command. It can read all that a viewer can.
It may cancel only a job that the leader has: the fence of a cancellation would otherwise keep out the part of another's job that was on its way.
