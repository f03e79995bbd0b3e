# libvirt-enrolment-by-postcopy: enrolling a domain with `virsh migrate --postcopy` destroyed the VM

**Fixed.**

**Found by.** A developer who read the code of real VMs, and then proved it on running processes.

**How it showed.** It was suspected from reading the code, and then run. Once libvirt switched to post-copy, the destination's QEMU ended with "postcopy_place_page: File exists", and the original stayed paused.

**Cause.** QEMU's own post-copy drops each outdated page by punching a hole in the destination's RAM. Ferry's library makes every such punch succeed and do nothing, for the sake of balloons. So the outdated pages stayed, and the VM could have run on them.

**Fix.** QEMU begins any migration that may use post-copy by punching its whole RAM. The library now refuses that one punch, so the migration fails while the original still runs.

**Test.** `enrolment_by_postcopy_destroys_the_vm`, which failed as above before the fix. It also enrols the same domain by an ordinary migration. Each case then passed 5 runs of 5 on a loaded machine.

**Cost.** A domain can't be enrolled with `--postcopy`.
