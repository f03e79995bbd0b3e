# keys-new-key-is-not-renewed: a host that got a new key by a reload was left out of the next rotation

**Open.** A host that is given a new key and only reloaded is not renewed until its link to its leader next opens, so a rotation's step `retire` is refused. Restart its agent.

**Found by.** A tester of the operator's tools.

**How it showed.** After `switch`, the host kept a certificate of the old authority, and `retire` was refused and named it. By reading, `--force` would lock it out, and ordinary renewal has the same gap.

**Cause.** The link outlasts the reload. The leader renews the certificate that opened the link, and the agent refuses that, as it is for another key.

**What to try next.** No fix has been tried, as it was found too late to test one. The agent could drop its link when a reload changes its key.

**Test.** `new_key_stalls_a_rotation` is expected to fail.
