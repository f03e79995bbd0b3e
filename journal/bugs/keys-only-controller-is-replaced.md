# keys-only-controller-is-replaced: a controller that replaced the only one during a rotation got a signing key

**Fixed.**

**Found by.** A tester who attacked [an earlier fix](keys-added-controller-gets-a-signing-key.md).

**How it showed.** The operator took the signing key away, as the recipe for a stolen key says, and ran the step `trust`. The only controller's folder was deleted, and `ferry init` made another. That one got a signing key, with which it would renew the thief (P112, P136).

**Cause.** Only the controllers' folders showed that the key had been taken away, and none was left.

**Fix.** During a rotation, a new controller gets a signing key only if another's folder has one. Before `trust` nothing tells a theft from a new fleet, so the recipe's first step goes for a controller that is made then as for any other.

**Test.** `only_controller_is_replaced_in_a_rotation` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** A fleet that replaces every controller during an ordinary rotation has no signing key afterwards. Delete each `issuer-cert.pem` after `retire`, and run `ferry init --renew`.

**Review.** A tester only read the change, and found nothing beyond its cost.
