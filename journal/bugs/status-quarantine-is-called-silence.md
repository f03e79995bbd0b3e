# status-quarantine-is-called-silence: a job said that a quarantined host was silent or flapping

**Fixed.**

**Found by.** Its developer, while writing another test.

**How it showed.** A guest on a quarantined host waited with the reason "its host is silent or flapping". The host was neither, and waiting would never have helped.

**Cause.** The planner has one reason for every host that may not send, and its text named two of the four causes.

**Fix.** It names all four. The host's own state says which applies.

**Test.** `Lies.AGuestThatWaitsForAQuarantineSaysSo` fails without it.

**Cost.** None.

**Review.** A tester compared the text with the planner's condition, by reading, and they agree.
