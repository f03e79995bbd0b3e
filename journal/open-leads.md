# Suspicions that nobody has settled

*2027-01-06* The last testers were still finding bugs when they stopped, so there are surely more than [the README](../README.md#known-issues) lists.
These were read in the code, or seen in passing. None has been followed up, and none has a test.

**Guests and real VMs**
- A SIGTERM to QEMU looks like `virsh destroy`, and so counts as a shutdown.
- The model of the leader's verdicts shows a deletion that is called done while its guest runs on a silent host. It takes a restore, a false declaration of death, a backup
  that has the guest as presumed lost, and a restore of that. `no_false_deletion` excuses this case, and it has not been tried on real processes.

**Hosts, keys and the store**
- The dashboard's lists ignore `unavailable_cells`. So a list that missed a cell has no banner if the status, which is asked for separately, did not miss it.
- An agent's gauge `safe_to_reboot` is 1 after a roll is cancelled in mid-patch.
- The example `patch-host` may report a false failure if ssh breaks just after it has printed the boot's id.
- A controller that is added during a rotation still gets a signing key, and a retired member's folder may block a rotation.
- After a lost store, `ferry status` once exited with 0 while a whole cell was unreachable.
- With the store's alarm for space raised by hand, a cordon was confirmed and kept, though the status said that the store takes no writes.

## Settled
- [The deletion that missed a guest in its old cell](bugs/cells-deletion-misses-the-old-cell.md) has no mirror image. `deletion_misses_a_guest_in_its_old_cell mirror` gives the guest's new host to another cell, and passes with no change to the code.
