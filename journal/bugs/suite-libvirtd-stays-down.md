# suite-libvirtd-stays-down: a host of the lab sometimes came back from a power cut without libvirt

**Fixed.** The fault was the lab's, and no second copy of a guest ever ran.

**Found by.** CI.

**How it showed.** CI failed `test_no_start_restore_migration_or_reboot_of_a_host_runs_a_second_copy`, which "waited 180 s in vain for the autostart to fail".
The test guards promise 1, so we first suspected Ferry. But the rebooted host's agent had logged that libvirt's socket did not exist.

**Cause.** The lab's `power_off` waited until no process was left in the host's network namespace. A process leaves it when its first thread ends, and can be
reaped only when its last has. In between, `power_on` took the dying libvirtd for a running one, and started no other.

**Fix.** `power_off` waits for every thread of every process that it killed.

**Test.** `libvirtd_stays_down_after_a_power_cut` starves one of the daemon's threads. It failed 3 runs of 3 before the fix, and none of 8 after. [Counts](../test-time.md#counts-under-load) has the original test's runs.

**Cost.** None.
