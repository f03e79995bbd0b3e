# libvirt-shared-pins: a VM that shared its pinned CPUs landed on one that another VM had to itself

**Fixed.**

**How it showed.** Such a VM kept its CPUs' places, whoever was pinned there. The VM that had had that CPU then counted as one that shares, on every later host too.
And if an agent restarted after all but one of the sharers had left, that one needed CPUs of its own, and so might fit nowhere.

**Fix.** Shared CPUs are now a resource of a node, which the planner and the destination count by the same functions. A guest does not use them up, and a free CPU can become one. An agent notes in a guest's folder that it shares.

| for a CPU that is taken | verdict |
| --- | --- |
| refuse the VM | a host with one dedicated CPU would turn away a VM for which it has plenty |
| take the least used CPU | each sharer would take a free one, and leave none for VMs that need their own |
| take one that is shared already | all would crowd on to one |
| take one that depends only on the old place | chosen. VMs that shared a CPU go on sharing one |

Nobody knows whether a VM of 0.3 shares. It gets its own CPUs while there are any, and later ones of 0.3 may share those, as they did under 0.3. Otherwise a fleet that pins several VMs to each CPU could not be emptied during its upgrade.

**Tests.** `test_the_last_vm_that_shared_a_cpu_follows_the_others_past_a_dedicated_one`, and two in `seating_test.cc`.
