# status-restore-drops-a-label: a restore took a confirmed label from a guest

**Fixed.** Found by an independent check of the control plane, by a model.

**How it showed.** The label was gone with no concern, and an evacuation moved the guest in spite of `never_move`.

**Cause.** A change of labels reached a host only with the guest's next move.

**Fix.** The leader sends the labels and their date to the guest's host, which keeps them on its disk and reports them. A leader takes them when it first sees the guest, if their date is the later. The answer waits for the host as that of a cordon does. At first it did not check that the host had the labels, which is not so for an agent of 0.4. An independent check by a model found that (`label_is_called_saved_too_soon`).

**Test.** `restore_drops_a_confirmed_label` in tests/bugs, in both forms, and `forgotten_test.cc`.

**Cost.** A change of labels takes a round trip to the host and a sync.
