# keys-liar-claims-a-guest: a host with a stolen key can hold up any guest, and after a restore is believed about a dead one

**Open.** Found by an independent reading of the documents, by a model.

**How it shows.** The liar claims a guest in its first report to a new leader, and the guest is in `conflict` until an operator settles that. After a restore, a guest that has died with its host is shown as running on the liar.

**Cause.** A claim with no grant looks like a clone's, and nothing moves while a guest may be running twice. A backup's key for grants can deny no claim, since the guest may have had another key since.

**Fix.** None was built. To ignore such a claim contradicts `former_host_hides_a_loss`, which demands the conflict. To trust a backup's key would put honest guests in conflict if the store had been emptied before the restore. Keys that are derived from a secret of the controllers would cure the second form, but they share none yet.

**Test.** `liar_claims_a_guest`, also with `restored`.
