# controller-misses-an-install: a controller with old files kept a removed token and brought a retired authority back, and nothing said so

**Fixed.**

**How it showed.** One controller was off while a token was removed, or while the step `retire` was installed. It came back with its old files, and the status said that nothing needed attention. The token worked there.
When it led, every host trusted the retired authority again. That breaks P75 and P91.

**Found by.** A tester of the operator's tools.

**Cause.** The controllers compared only their hosts, rules and revoked keys. A leader offered its authorities to any host whose list differed.

**Fix.** They also compare their tokens and `ca.pem`. A leader whose own certificate is of the newest authority does not offer a host a list only because that host lacks one of Ferry's earlier roots.
The controller itself obeys its old files until it is given the new ones, as the concern says.

**Test.** `controller_misses_an_install`, with `retire` and `token`. Each failed before, and passed 5 runs of 5 after.

**Cost.** The concern shows while a new `ca.pem` or list of tokens is being installed, and for good if controllers are meant to have different tokens. A SHA-256 of the tokens file is in each controller's heartbeat in the store.

**Review.** A tester tried to break its latest fix by reading, and it held.
