# libvirt-watchdog-at-the-stop: a move ran a VM again that its watchdog had paused as it was saved

**Fixed.**

**Found by.** An independent check of reports, by a model, as a suspicion. It is the twin of [a panic at that moment](libvirt-panic-at-the-stop.md).

**Cause.** Every stop during the save was taken for the move's own.

**Fix.** The watchdog's event then counts as a panic. The VM arrives paused, and is shown as crashed.

**Test.** `panic_at_the_stop_is_hidden watchdog` failed before the fix.

**Cost.** None.
