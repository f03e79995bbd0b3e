# libvirt-refusal-gives-no-reason: `virsh` sometimes did not say why a second copy of a VM was refused

**Fixed.**

**Found by.** The suite, under load.

**How it showed.** Under load, `test_no_start_restore_migration_or_reboot_of_a_host_runs_a_second_copy` failed 1 run of 50. The copy was refused, as promise 1 demands,
but `virsh migrate` said only "failed to connect to monitor socket: Connection refused". So the operator was not told that the VM may be running elsewhere.

**Cause.** `ferry-emulator` wrote its refusal to the domain's log, and ended at once. libvirt quotes that log only if it loses a monitor that it had, or finds the process already reaped.

**Fix.** After a refusal the emulator greets libvirt on the monitor, and ends at its first command, or after 10 s.

**Test.** `refused_start_gives_no_reason` slows libvirtd, and reaps the emulator late. Before the fix 7 refusals of 10 gave no reason. It has since passed 5 runs of 5.

**Cost.** None.
