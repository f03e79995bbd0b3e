# hosts-safe-without-its-mark: a host was called safe to reboot, and booted open

**Fixed.** Found by an independent check of the control plane, by a model.

**How it showed.** Its data folder was full as it was called safe, or one read of its mark failed at its first boot. The store was restored meanwhile. The host took a guest, and its second reboot killed that.

**Cause.** The agent only logged a failed write, gave up waiting for a slow one, and took a failed read for no mark.

**Fix.** A report says "safe" only once the mark, and the date of any evacuation, have been synced. Until then the host has a blocker that says why. A failed write is tried again every second. A read is tried three times, and a host that still can't tell boots closed.

**Test.** `unreadable_mark_opens_a_safe_host` in tests/bugs, in each form, and `host_test.cc`.

**Cost.** A host whose disk is full, hung or broken is emptied, but is not called safe, and its job waits until the disk works.
