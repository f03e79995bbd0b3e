# jobs-restart-forgets-a-patch-lock: a controller that had just started let a host be opened in mid-patch

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** An `uncordon` was refused while the host's patch command ran, and was repeated while the controller restarted. It then got 200, the host took a guest, and the patch's reboot killed that (P66, P67). `patched` has the same check.

**Cause.** The locks of patch commands were first read half a second after a start, and until then none counted as held.

**Fix.** A new leader reads the locks at once, and answers those two requests with 503 until a reading that began in its term has succeeded. That also covers a controller that was frozen or cut off before it led.

**Test.** `restarted_controller_opens_a_host_in_mid_patch` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** One read of the store at each election.

**Review.** A developer who did not write the fix tried to break it, only by reading. It held, also if the first reading fails.
