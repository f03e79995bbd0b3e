# keys-controllers-key-cannot-be-revoked: a controller's stolen key keeps its power until a rotation has ended

**Open.** Found by an independent reading of the documents, by a model.

**How it shows.** `ferry keys revoke` refuses a controller or a store member.

**Cause.** Agents get the list from their leader, and etcd never sees it.

**Fix.** None was tried. It needs a list that the offline authority signs, which agents and etcd check for themselves.

**Test.** `controllers_key_cannot_be_revoked` shows only the refusal.
