# Recovery, fencing and reconciliation: what others do, and what we chose

*2027-01-04*

**The problem.** A post-copy guest depends on two hosts and the path between them. Of the systems in
[prior-art.md](prior-art.md), only QEMU survives a cut at all, and only with an operator. Left
alone after a 60 s cut, it resumed 46 to 73 s after the heal ([qemu-baseline](qemu-baseline.md)).

| question | elsewhere | Ferry | why |
| --- | --- | --- | --- |
| who notices a cut | TCP, after 15 minutes | a heartbeat on every lane | TCP's back-off alone breaks the 10 s promise after a 15 s cut |
| who resumes | an operator, through libvirt | the destination | the same switch may have cut off the controller |
| the fence | QEMU closes its descriptors; Ceph numbers connections | an epoch, recorded before use | a new channel must displace one that looks healthy |
| who dials | either side, in Ceph | only the destination | one counter, and no simultaneous dials to settle |
| reconciling | QEMU sends its whole bitmap; Ceph, the last sequence number | the unanswered fetches, a count and a digest | see [reconciliation.md](reconciliation.md) |
| a lost start | QEMU may restart the source | only a refusal gives the guest back | silence proves nothing |
| the last word | said once; end of stream may pass for it | `SourceGone`, to any hello, at any time | it needs no memory of the migration |

**Two things that we added.**
- *The receiver.* A refusal binds only the control block that gave it. If a destination lost power
  and a late order prepared a second block, a source that knew only the ticket would start the guest
  again from its past. So the source commits to one block's random name.
- *Racing SYNs.* An attempt sends a fresh SYN every 150 ms and keeps the last three, instead of
  taking a new epoch each time. A quick resume and a long round trip then don't conflict.

**Wrong guesses.**
- We turned a second control block away in silence, and it redialled for ever. The Spin model found it.
- We gave every lane the same silence limit. On a full link it is the bulk lane that loses packets,
  and giving up on it gains nothing while faults are being served. It now has twice as long.

**Considered and not built.** Dialling a second channel after 0.5 s of silence, and switching only if
it answers first, would save about a second for each hung stream: some 0.1 s a guest in `main-job`.
On a busy host a handshake can outrun a starved lane, and no false pause is a guard that we don't trade.
