# jobs-old-disks-roll-opens-a-host: a roll that old disks brought back opened a host in a later patch

**Fixed.** Found by an independent check of the control plane, by a model.

**How it showed.** The old roll repeated its command and opened the host. The reboot that a later roll had arranged killed a guest.

**Cause.** An old job was known only by the store's id, which old disks keep.

**Fix.** A host keeps the id and date of the last roll that took it down. If the store does not know that roll, and an earlier one is patching the host, the earlier one is paused as after a restore.

**Test.** `old_disks_roll_opens_a_host_in_a_later_patch` in tests/bugs, and `forgotten_test.cc`.

**Cost.** One more write on each host in each roll. The dates are the leaders', so their clocks must differ by less than the time between the two rolls.
