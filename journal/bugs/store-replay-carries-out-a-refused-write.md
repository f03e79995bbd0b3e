# store-replay-carries-out-a-refused-write: after `clear-alarm`, a power cut lost confirmed writes

**Fixed.**

**Found by.** An independent check of the operator's tools, by a model.

**How it showed.** A key was erased under the alarm `NOSPACE`, as a patch lock is when its command ends. The alarm was lifted, a job was confirmed, and the store's machines lost power. The job then got 404. With three members, their records could differ, and the store stayed down.

**Cause.** etcd 3.4 moves its database's index only when a key changes. A checkpoint taken just after the lift had the erasure's index, and no alarm. Its replay carried out the writes that the alarm had refused, so revisions shifted, and later comparisons failed. `clear-alarm` replaces the database's file, which brings on a checkpoint just then.

**Fix.** No checkpoint is saved if the log has a lift after its index, whether etcd runs or has stopped. The earlier checkpoint and the log still have everything, and the next write moves the index.

**Test.** `replay_carries_out_a_refused_write`, with one member and with three. Both failed without the fix. The first reproducer, which had controllers, depended on a race, and was not kept.

**Not covered.** A checkpoint that 0.4 has already saved at such a moment is replaced by the next one, but is not mended. A snapshot in mid-alarm, a member that rejoins then, and etcd 3.5 were only reasoned about.

**Cost.** A member reads its log when it stops, and before a checkpoint whose index lags.
