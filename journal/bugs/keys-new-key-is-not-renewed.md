# keys-new-key-is-not-renewed: a host that got a new key by a reload was left out of the next rotation

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** After `switch`, the host kept a certificate of the old authority, and `retire` was refused and named it. By reading, `--force` would lock it out, and ordinary renewal has the same gap.

**Cause.** The link outlasts the reload. The leader renews the certificate that opened the link, and the agent refuses that, as it is for another key.

**Fix.** A host tells its leader which key it holds. If that changes while its link is open, the leader closes the link, and the host calls again with the new key.

**Test.** `new_key_stalls_a_rotation` failed 2 runs of 2 before the fix, and passed 5 of 5 with it.

**Cost.** `HeldKeys` has a new field, `key`. Such a reload counts once as a refused connection.

**Review.** On real processes, in one run, a tester gave four hosts new keys four times in 5 s, starting with an evacuation. The job completed, and every host was heard afterwards. A host that had been dropped for its date also came back by a reload with a new key.
