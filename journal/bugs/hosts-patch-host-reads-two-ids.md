# hosts-patch-host-reads-two-ids: the example `patch-host` skipped a reboot, and failed a healthy host

**Fixed.**

**Found by.** A tester, by reading.

**How it showed.** If ssh broke just after it had printed the boot's id, the script did not reboot the host, and said that it had come back with the old kernel. If that happened at every read, it waited until its time limit.

**Cause.** A step is tried again when its connection fails, and the output of all tries was taken together for one id.

**Fix.** Only the last try's output counts, for every step.

**Test.** `patch_host_reads_two_boot_ids` failed before the fix, and passed 5 runs of 5 after it. Its host is a few files, and no real ssh runs.

**Cost.** A step's output appears when the step ends. An operator who has copied the script must copy it again.

**Review.** A tester ran the script 480 times against a host made of files, with no real ssh. One of its first eight connections broke, or two of its first nine, before or after the command had run. The upgrade succeeded, failed, or left the old kernel. Each run had the right exit code and the right number of reboots.
