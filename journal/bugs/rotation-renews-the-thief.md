# rotation-renews-the-thief: the recipe for a stolen signing key gave the thief a new certificate

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** A thief signed a host's certificate with a stolen `issuer-key.pem`. The operator followed [the recipe](../../docs/security.md#rotating-the-authority) word for word, and after `retire` an evacuation sent the thief a guest.

**Cause.** The recipe took the signing key off the controllers, so that they would renew nobody. But each step wrote it into their folders again, and said to install those.

**Fix.** The recipe deletes the key in the fleet's folder too, and no command writes it again while its certificate lies there without it. An operator who deletes it only on the controllers, as the old recipe said, is still not stopped.

**Test.** `rotation_renews_the_thief` follows the new recipe. It failed before the fix, and passed 5 runs of 5 after it.

**Cost.** Controllers renew no host until the operator has asked for a new signing key, as the recipe says.

**Review.** A tester read it, and found no command that puts the key back. A controller that is added during the rotation has neither file, so it does get a signing key, which must be deleted too.
