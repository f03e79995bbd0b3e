# suite-frozen-host-runs-on: a move could finish on a host that the lab had frozen

**Fixed.** The fault was the lab's.

**Found by.** CI.

**How it showed.** CI failed `test_frozen_host[destination-HYBRID]`, which "waited 180 s in vain for the event 'paused'". Its logs show the move completing 64 ms after the handover.

**Cause.** Linux gives a process's SIGSTOP to one thread, and the others run until that one has had a core. The rest of a hybrid move takes only milliseconds.

**Fix.** `system.freeze` signals every thread. The lab's pauses and power cuts use it, and so do the tests that stop a guest, a controller or a member of the store.
The test now also demands that the move did not finish while its host was frozen.

**Test.** `frozen_host_finishes_its_move` starves the agent's main thread. At `1594943` it failed 4 runs of 4. With the fix it passed 5 of 5 for each side. [Counts](../test-time.md#counts-under-load) has the original test's runs.

**Cost.** None.
