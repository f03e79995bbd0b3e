# How a store member comes back

*2027-01-04*

**The problem.** Raft assumes that a member remembers what it promised. Say s0 and s1 hold a write
and s2 lags. If s1 returns with an older disk while s0 is down, s1 and s2 are a majority that has
never heard of the write. Nothing on a disk says that it is old.

**While the others have a majority,** the member is removed, added as a learner with an empty disk,
and promoted. It does so even when its disk was kept, since it can't know. In one run of
`tests/integration/test_store.py`, with a small store under write load, three rejoins took 0.3, 1.4 and 1.7 s from
the start of the process to voting. The price is that for that moment there are two voters, not three.

**Without a majority** there is nobody to learn from. The options, of which only the last was built:

- *Start with whatever disk there is.* This is plain etcd, and is the loss described above.
- *Ask each etcd how long its log is.* It serves no client until it has joined a majority, by which
  time it has voted, and its status gives the commit index, not the last.
- *`--force-new-cluster` on the best disk.* It drops entries beyond that disk's own commit index, which
  a follower learns late, so a confirmed write could go after an ordinary power cut.
- *Read etcd's log files, wait for every member, and start only a bare majority, best logs first.*
  An election then needs the best disk's vote, so Raft's own rule does the rest. Nothing is rewritten.

**What it costs.** If two of three members stop and only one returns, plain etcd carries on, and we
wait for the third or for `ferry-store recover`. Migrations don't need the store, so we chose to wait.
We also depend on a dozen fields of etcd 3.4's file format (`src/programs/store_member/member_status.proto`).

**What it can't do.** If every disk that held a write is old or gone, the write is gone, and members
that all have old disks start without noticing. The controllers then relearn the fleet from the hosts.

**Refusing what we don't know.** The first reader checked no checksum and no version, so one flipped bit could end a log
early, or lengthen it, and the wrong disk would then win. It now follows etcd's chain of CRCs and its rule for torn
writes, and fails on anything else. A damaged log could have been treated as an empty disk, which needs no operator. But
it may be the only one with the last write, and three of them would look like a new store, so the members wait.

**Since then** a damaged disk does count as an empty one, unless it shows committed writes that the others lack, and three of them don't look like a
new store ([B13](bugs/B13-damaged-disk-passes-for-sound.md)).
