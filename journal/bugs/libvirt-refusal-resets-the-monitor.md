# libvirt-refusal-resets-the-monitor: a refused `virsh start` could say "Invalid file descriptor" instead of Ferry's reason

**Fixed.**

**Found by.** The suite, once, on a busy machine.

**How it showed.** `test_no_start_restore_migration_or_reboot_of_a_host_runs_a_second_copy` found the start refused, but without the reason.

**Cause.** By reading: `ferry-emulator` closed the monitor with libvirt's command unread, which resets the connection. libvirt quotes the emulator's log after a hang-up, but not if its poll sees only that error.

**Fix.** The emulator reads the command before it hangs up, so there is no reset.

**Test.** That test, and `refused_start_gives_no_reason`. The race lies within one `poll()`, and no test forces it.

**Cost.** None.
