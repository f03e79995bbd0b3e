# jobs-uncordon-in-an-evacuation: an uncordon succeeded, and its host stayed closed

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** A cordoned host was evacuated, and was uncordoned before that job had ended. The command exited with 0, and the host never opened (P47).

**Cause.** The uncordon lifted the cordon, but not the evacuation.

**Fix.** It gets 409 if the host has been evacuated and a job still holds it, as it did for a host with no cordon. Uncordoning a quarantined host, or one that is still being emptied, lifts only the quarantine or the cordon, as before.

**Test.** `uncordon_in_an_evacuation_is_dropped` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** None.

**Review.** A developer who did not write the fix tried to break it, only by reading. It held.
