# B21: a stolen controller key still deleted guests after a whole rotation

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** After `trust`, `switch` and `retire`, a thief deleted one guest with the new certificate, which the API shows to anybody, and another over a connection from before the rotation.

**Cause.** `switch` signed the same keys again, and a connection was checked only at its handshake.

**Fix.** `switch` gives controllers and store members new keys. Twice a second, each end of a control connection checks that the authority which vouched for its peer is still trusted, and closes it if not.
That also frees an agent from a false controller. etcd's connections end with the restart that each step already asks for.

A controller's key is not put on the list of revoked keys (K23), and `ferry keys revoke` now says so and names the rotation; it used to complain of a missing file. `test_cli_offline.py` checks that.
Listing it would only seem to work. Agents take the list from whoever leads them, so a false controller would send its own. etcd never sees the list, so the key could still write any record. And a controller's machine can hold the key that signs hosts.
No promise is broken: the threat model trusts the controllers' machines, and revocation is promised only for hosts. The rotation ends the key's power, on open connections too.

**Test.** `stolen_controller_key_outlives_rotation` deleted two guests before, and passed 5 runs of 5 after.

**Cost.** At `retire`, every control connection that is older than `switch` is made again, as after an election. `key.pem` must be installed together with `cert.pem` after `switch`.

**Review.** A second reader read it, and noted that a store member's status port does not check an open connection again. The member's restart at each step ends those.
