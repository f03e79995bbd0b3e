# B25: a revoked key that sent only heartbeats was never dropped

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A thief connected under a made-up boot and sent no reports. 30 s after the revocation it was still there, and kept the host's new key out.

**Cause.** The list was looked at only when a hello or a report came.

**Fix.** The controller checks the key of every host's connection twice a second, on its own timer, whatever the caller sends.

**Test.** `revoked_key_keeps_its_host_out` failed before, and passed 5 runs of 5 after.

**Cost.** Two look-ups a second for each connection.

**Review.** On real processes, a tester had thieves at all three controllers. They sent no hello, never read, dribbled one endless frame, or flooded the connection with heartbeats. Each was dropped within 0.6 s of the revocation, or of its frozen controller's waking, and the host's new key worked.
