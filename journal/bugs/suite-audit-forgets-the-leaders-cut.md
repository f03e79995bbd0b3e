# suite-audit-forgets-the-leaders-cut: the audit blamed a leader for presuming a loss too soon

**Fixed.** The fault was the check's.

**Found by.** The suite, when it was run again and again.

**How it showed.** `test_audit_drills.py::test_the_promises_hold` failed 1 run of 93, on `a_loss_is_presumed_only_after_silence`. That cause fits a failure in CI, whose record was not kept.

**Cause.** A leader was cut off for 2 s, and a host's agent was killed before the leader had heard it again. The host was truly unheard for the 5 s that the drills ask,
but the check counted only from the host's own fault.

**Fix.** The limit stays, and the host must still have a fault of its own. Its silence is dated from a cut only if that cut hit the controller that led its cell throughout,
the fault came during the cut or within 2 s of its heal, and no answer showed the host as reachable in between.

**Test.** `test_audit_drills.py::test_only_its_own_leaders_cut_begins_a_hosts_silence`, and the tampering `a_loss_is_presumed_at_once`, which is still caught.

**Cost.** None.
