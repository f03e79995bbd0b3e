# store-hung-learner: a learner whose etcd hung kept every restarted member out

**Fixed.** Found by an independent check of the store, by a model.

**How it showed.** A sound member had no vote 65 s after its restart (P17).

**Cause.** etcd has one place for a learner, which was freed only if that member's `ferry-store` was silent too.

**Fix.** A member that waits for the place removes a learner whose etcd has not answered for 30 s. That time doubles with each removal, since an etcd is also silent while it receives a large database.

**Test.** `hung_learner_keeps_sound_members_out`.

**Cost.** A copy that takes over 30 s starts again if another member restarts meanwhile.
