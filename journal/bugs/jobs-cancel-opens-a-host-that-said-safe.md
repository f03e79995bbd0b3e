# jobs-cancel-opens-a-host-that-said-safe: a cancel opened a host that had said safe while it was cut off

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** Its gauge was 1. It was reopened when the cut healed, took a guest, and the reboot killed that.

**Cause.** The leader decided by the host's last report.

**Fix.** The host decides. An order to open that comes from neither an operator nor a finished patch is void if the host has been called safe. An agent of 0.4 still obeys it.

**Test.** `cancel_reopens_a_host_whose_gauge_said_safe` in tests/bugs, and `by_hand_test.cc`.

**Cost.** Such a host must be uncordoned, like any that was called safe.
