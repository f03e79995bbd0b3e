# keys-added-controller-gets-a-signing-key: a controller that was added during a rotation could renew a thief

**Fixed.**

**Found by.** A tester of [an earlier fix](rotation-renews-the-thief.md), by reading.

**How it showed.** The operator had taken the signing key off every controller, as [the recipe for a stolen key](../../docs/security.md#rotating-the-authority) says. A controller that `ferry init` then added got one. The earlier bug shows what follows: such a controller renews the thief with the honest hosts.

**Cause.** Only a controller's own folder showed that the key had been taken away, and a new folder shows nothing.

**Fix.** While any controller's folder has `issuer-cert.pem` without its key, a new controller gets the same. The recipe's last step gives it a key with the rest.

**Test.** `added_controller_gets_a_signing_key` failed before the fix, and passed 5 runs of 5 after it. It runs the recipe's commands, and no fleet.

**Cost.** In a fleet that keeps the signing key off some controllers for good, a new one also starts without it. Delete its `issuer-cert.pem`, and run `ferry init --renew` for it.

**Review.** A tester ran the real commands, with no fleet, after the step `trust`. No key appeared for two controllers that were added with `--renew`, for one whose folder was deleted and made again, or for one that got a new address.
One gap was found: once every controller's folder had been deleted, the next controller got a key. It is [a bug of its own](keys-only-controller-is-replaced.md).
