# status-unrecorded-shutdown-is-called-a-loss: a VM's shutdown is called a loss if its host dies before it has reported that

**Open.** No fix is possible in general.

**Found by.** Reading, by a model, and then a run.

**What works.** An agent writes a shutdown to its disk. In a run with no leader meanwhile, the VM was shown as `shut_down` after its host's power cut and boot.

**Why the rest can't be fixed.**
1. A guest may power off at any moment, and its host may lose power before any write or packet that tells of it. All that outlasts the cut is then the same as if the VM had run until the cut, and that must be called a loss (P30, P40).
2. A power probe or an operator may call the host dead before it has reported, and the leader must then judge without its disk.

| option | why not |
| --- | --- |
| have `ferry-qemu` write the shutdown, or read libvirt's log after the boot | It narrows the first window to a sync, and does not close it |
| turn `lost` into `shut_down` when the host returns | It mends only the second, and only if the host does return. A loss is final (P30): jobs have failed by it, and other hosts keep it for a restore |
| call such a VM `presumed_lost` until its host returns | Every real loss would then be in doubt, and for ever if the host is broken |

The error is on the safe side: it pages somebody for a VM that is indeed not running, and the VM's disks are as it left them.

**Test.** `unrecorded_shutdown_is_called_a_loss` is expected to fail.
