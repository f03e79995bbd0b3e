# libvirt-dry-run-plans-an-impossible-move: a dry run planned moves that always failed

**Fixed.**

**How it showed.** The VM had a deleted ISO, or a `volume` disk, or was created as `q35` under a newer QEMU than its destination's.

**Cause.** Only an offer checked the disks. The planner went by what the XML had asked for at the VM's creation.

**Fix.** The regular look at a domain makes the offer's own check (`DiskWatch`). A running VM reports all of its needs from its live XML, as it did its bridges.

**Test.** src/programs/qemu/disks/disk_watch_test.cc, `Cpus` in src/wire/machine_test.cc, and the test of a disk that is gone in tests/integration/test_vm_fidelity.py.

**Checked.** An independent attempt plugged, unplugged and deleted six disks, took a snapshot and committed it. The VM was never seen to be unmovable after any step, and then moved.
