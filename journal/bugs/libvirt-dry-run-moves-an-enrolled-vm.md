# libvirt-dry-run-moves-an-enrolled-vm: a dry run fitted an enrolled VM whose every move was aborted

**Fixed.** Found by an independent check of enrolled VMs, by a model.

**How it showed.** The VM had got a DIMM, its disk's file had been replaced, or it had an old machine type and a NUMA node of 97 MiB.

**Cause.** The driver of enrolled VMs had its own list of obstacles, without these.

**Fix.** Both drivers call `check_savable()`, and both have their disks watched. An enrolment applies the emulator's own rule for nodes.

**Cost.** One more query each second for each enrolled VM.

**Test.** `dry_run_moves_an_enrolled_vm_that_cannot`.
