# jobs-uncordon-in-a-planned-reboot: a patched host failed if it was uncordoned during a planned reboot

**Fixed.**

**Found by.** A tester, by reading.

**How it showed.** A patched host was cordoned, called safe and rebooted, and was uncordoned while it was down. The roll said that it had "rebooted by itself", and halted (P85).

**Cause.** The roll asked whether the host was in service when it heard of the new boot, and not when the host went down.

**Fix.** A reboot is planned if the host booted closed, which it does once it has been called safe, and has been uncordoned since. One that boots closed and that nobody has uncordoned still fails.

**Test.** `uncordon_in_a_planned_reboot_fails_the_host` failed without the fix, and passed 5 runs of 5 with it. It also checks that a later crash in service fails the host.

**Cost.** A crash is excused if the host had been called safe, and an uncordon had not yet reached it. A cordoned host that was rebooted without being called safe still fails if it is uncordoned before it is heard.

**Review.** A tester only read the change. It excuses a real crash only if the host booted closed and was being uncordoned.
