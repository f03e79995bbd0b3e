# rolls-retried-host-is-patched-beside-a-canary: a host that was retried while away took no place in its roll

**Fixed.** Found by the simulator with `--policies`. An independent check of rolls, by a model, found its twin in a roll by hand.

**How it showed.** A failed host was retried while it was silent. When it came back, it was patched while another canary was soaking (P70). With no patch command, it was called safe beyond `--max-hosts-down` (P71).

**Cause.** Such a host went straight to the phase of its patch. [An earlier fix](jobs-retry-while-away.md) checked the ceiling there, but only for a command, and nothing checked the canary's place.

**Fix.** Once it is heard, it goes back to being emptied, and asks for a place like any other host. It is still compared with what it was before its first patch.
In a roll by hand, a host that has rebooted meanwhile has had its patch, as before.

**Cost.** None.

**Test.** `retried_host_is_patched_beside_a_canary` and `retried_host_is_offered_beside_another`, which both failed before the fix, and `Canaries.AHostThatIsRetriedWhileAwayIsNotPatchedBesideOne`.
