# cells-deletion-misses-the-old-cell: after a restore, a running guest was said to be deleted, if a host had changed its cell

**Fixed.**

**Found by.** A tester of the operator's tools, who tried to break [an earlier fix](cells-restored-guest-is-listed-twice.md).

**How it showed.** A host was evacuated and given to another cell. A backup from before both was restored while the guest's present host was silent. The guest was shown as presumed lost, `ferry vm delete` exited with 0, and the guest was running when its host came back.

**Cause.** The new cell had taken over the backup's record, and ended the deletion once its own hosts had reported. The cell in which the guest ran never heard of it.

**Fix.** The deletion of a guest that only a backup names is refused, with 503, while another cell does not answer, or has a host that has not been heard since the restore. The error names that host.
The guest is still shown as presumed lost meanwhile, and its reason, "no host has it", speaks only for the hosts of the cell that lists it.

**Test.** `deletion_misses_a_guest_in_its_old_cell` failed in the one run without the fix, and passed 5 runs of 5 in each mode with it. It also demands that the guest can be deleted once its host is back.

**Cost.** After a restore, one silent host or cell holds up such deletions in every other cell, until it is heard, declared dead or taken out of the hosts file. A leader's answer to another controller has a new field, `is_only_in_backup`.

**Review.** On real processes, a tester also asked for the deletion by the guest's name, with the CLI and the API, and after a restart of the controller. Each was refused while the host was silent, in one or two runs, and the guest could be deleted once the host was back. Just after its return, both cells listed the guest for a moment, and the refusal then asked for a uid though one had been given.
