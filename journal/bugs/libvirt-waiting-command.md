# libvirt-waiting-command: a command that had waited out a refused handover ended the VM, or left its definition on an old disk

**Fixed.**

**Found by.** A tester of the earlier fixes for libvirt.

**How it showed.** A `virsh` command was given while the source's QEMU was frozen, and the destination then refused the VM. `blockresize` ended QEMU. After `snapshot-create-as --disk-only` the VM wrote to an overlay while its definition named the disk beneath, or libvirtd crashed.

**Cause.** The thawed QEMU read libvirt's command together with Ferry's `cont`, so it could run on disks that were still given up. A snapshot that begins on a transient domain does not change the definition, which Ferry then put back as it had been, perhaps in the middle of that snapshot.

**Fix.** QEMU reads only Ferry's monitor until it has its disks again. The definition is not put back during a snapshot. For a few seconds afterwards, a disk that the live domain has covered with an overlay gets that overlay in the definition too.

**Test.** `command_waits_out_a_handover resize` and `snapshot` each failed 2 runs of 2 before the fix.

**Cost.** Each return of a definition costs four more rounds of questions to libvirt. While a source can't take its disks back, calls that need its QEMU wait.

**Review.** A tester tried it on real processes: a waiting `blockcommit --pivot` and a waiting `save` held. The same tester found [a command that meets the stop](libvirt-command-meets-the-stop.md), and [a rollback that this fix undid](libvirt-rollback-undone.md).
