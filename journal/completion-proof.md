# Who may destroy memory

*2027-01-04* Better inference and the hash lock were built. The other two options were only argued.

**The problem.** A source that could not hear its destination was told by the leader that its move had completed, and freed its image.
The leader inferred that from a name and a generation: "only one migration of a generation stays committed, so a whole successor is
this one's doing". A reused name, a restored store or one host's false report each broke the inference. On real processes, a host
with no part in an evacuation destroyed 8 of its 8 guests. The simulator had never reused a name, and its hosts never lied.

## The options
- *Better inference* (unique ids, and believing a host only about its own moves) is needed for true status, and was built too. But the
  next controller bug would destroy memory again.
- *No relay:* only the destination's own word on a lane frees an image. It is the simplest, but a guest that has moved on leaves
  nobody to say it, and its old host could never be rebooted.
- *A signature* with the destination's host key. It needs certificates in the core, fails when one expires or is revoked, and is made by
  the host, not by the one control block that the source committed to.
- *A hash lock,* which we took: 32 bytes in the first hello, 32 at the end, and one SHA-256.

## Where a proof waits
The first sketch put the proof in the destination's outcome, and from there in the store. But the store may be lost, and then
the image would stay for ever beside a healthy guest. The only thing that lasts as long as the guest is the guest, so the proof stays in
its control block and travels with it, until the source has confirmed. The leader's part is then a match between two current reports.

## The other ways
We went through every order.

| order | before | now |
| --- | --- | --- |
| `COMPLETED` | freed the image | needs the proof |
| `Delete` of a kept image that a later generation had "outlived" | the same inference | deleted; the proof frees a kept image too |
| `SOURCE_DEAD`, to a split guest | killed it, with all that it had written | stops it and keeps it; it carries on if the source answers |
| `SOURCE_DEAD`, before the start | dropped the refusal, so a whole image on a live source could never run again | the refusal is kept and delivered |
| `DESTINATION_DEAD` | kept the image | the same |
| two `Migrate` orders that differ in size | a smaller destination would finish early (found by reading) | the hello carries the size |

The price is that a true death of a source now leaves memory on its destination until the source boots again or an operator deletes the
lost guest, as a destination's death always did on the source.

**What is left.** An agent can't tell an operator's `Delete` from a controller's bug, since operators sign nothing. The leader makes one in a
single place, for a deletion that was asked of that very leader. A guest's own destination can still lie about it, being a party.

## What the checks found
The simulator's excuse for destroying a guest after a false declaration is gone, and the Spin model now checks every promise after any false verdict.
- A first version took an orphan for a dead destination. The leader then told the returning source so, which kept its image and was
  dialled again, for ever (3 seeds of 20,000). An orphan counts as gone only while its source does.
- A source aborted, moved its guest elsewhere and then died, before the first destination had heard. That orphan stayed for ever beside a healthy
  guest (1 seed in 150,000), so a leader may now dismiss an orphan that never started.
- The model showed that a finished destination which is wrongly told that its source is dead leaves the proof to the controller. The
  code had that relay, and the model lacked it.
