# moved-members-never-form-a-store: members whose addresses changed while the store was stopped never formed it again

**Fixed.**

**Found by.** An independent check of the store, by a model.

**How it showed.** If all had moved, `status` said only "no majority", and `recover` was refused. If one had moved and was chosen to resume, the store counted its old address for ever.

**Cause.** Members resumed from logs that had the old addresses, and nothing changed those. etcd changes an address only by a majority's vote.

**Fix.** A member now reads the addresses in its log. If they are wrong while nobody runs, the member with the most complete log commits the new ones in a new term, and then the usual majority resumes. A voter that has resumed also corrects its own address through etcd.
To have the best member go on alone would have been shorter, but for a few seconds one disk would have confirmed writes.

**Test.** `moved_members_never_form_a_store`, also with `one`, `swap` and `beside`, and `Restart.TheBestLogNotesNewAddressesWhileNobodyRuns`.

**Cost.** `ferry-store` reads and writes one more part of etcd's files. The members' status has one more field.
