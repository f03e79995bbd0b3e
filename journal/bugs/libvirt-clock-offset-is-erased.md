# libvirt-clock-offset-is-erased: Ferry set a guest's clock to its host's

**Fixed.**

**How it showed.** A `<clock adjustment>` of a day was erased at boot. A guest that was an hour ahead of its hosts was stepped back by a move.

**Cause.** To make up for a stop, Ferry set the host's time whenever the VM began to run.

**Fix.** [The clock gets back only what it has lost](../vm-fidelity.md).

**Test.** src/programs/qemu/state/guest_clock_test.cc, and the test of a clock in tests/integration/test_vm_fidelity.py.

**Checked.** An independent reading found that a destination counted all of its wait as time that the VM might have lost. So a guest that set its clock back by minutes near the end of a long pre-copy had that undone. The bound now runs from 3 s before the stop (`GuestClock.ALongPreCopyIsNoStop`). A handover that was put off is made up for too.
