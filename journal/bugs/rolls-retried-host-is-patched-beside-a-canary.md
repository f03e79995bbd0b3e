# rolls-retried-host-is-patched-beside-a-canary: a host that was retried while away took no place in its roll

**Fixed.** Found by the simulator with `--policies`. An independent check of rolls, by a model, found its twin in a roll by hand.

**How it showed.** A failed host was retried while it was silent. When it came back, it was patched while another canary was soaking (P70). With no patch command, it was called safe beyond `--max-hosts-down` (P71).

**Cause.** Such a host went straight to the phase of its patch. [An earlier fix](jobs-retry-while-away.md) checked the ceiling there, but only for a command, and nothing checked the canary's place.

**Fix.** Once it is heard, it goes back to being emptied, and asks for a place like any other host. It is still compared with what it was before its first patch.
In a roll by hand, a host that has rebooted meanwhile has had its patch, as before.

**A regression.** An independent check of this fix, by a model, retried a host in a slow flash by hand. When it was heard again before its reboot, it lost its place, and a second host was offered. By hand it now keeps its place, unless others fill the ceiling or another canary is unproven. It also stays in its patch while the roll is stopped, since the same check found `host patched` refused there.
`retried_host_loses_its_place_in_mid_flash` and `retried_host_cannot_be_called_patched` show those. This mend has had no independent check.

**Cost.** None.

**Test.** `retried_host_is_patched_beside_a_canary` and `retried_host_is_offered_beside_another`, which both failed before the fix, and `Canaries.AHostThatIsRetriedWhileAwayIsNotPatchedBesideOne`.
