# Where a migration's state lives

*2027-01-04*

**The problem.** An agent may be killed between any two instructions and come back with its disk kept,
old or empty. Whatever says "committed" or "this page is held" must never disagree with the memory
that it is about.

| place | an agent's crash | an old or empty disk | a power loss | cost at handover |
| --- | --- | --- | --- | --- |
| the agent's heap | lost, and the guest stranded | | | none |
| a journal on disk | kept | forgets a commit: two hosts run the guest | claims pages that are gone | an fsync in the blackout |
| etcd | kept | a restored store forgets a commit | claims pages that are gone | a quorum write, over the switch that is down |
| a memfd that the guest holds | kept | not involved | goes with the image | a store to memory |

The first three are wrong by argument, so only the last was built. Blackout is 0.3 to 0.9 ms.

**What followed from it.**
- Recovery has no code of its own. A `Source` or `Destination` is always built from a record, and
  repeats the last recorded step, all of which are idempotent.
- The guest must hold the block without being able to write it. It gets a read-only descriptor, and
  seccomp keeps it from opening another; a new agent reopens it through `/proc/self/fd`.
- Only what safety needs is recorded. The source's mirror of the held set and the list of busy pages
  are not, so a crash costs a full map (11 and 28 KiB in two runs of `main-job`) and some speed.
- A dead guest takes its block along, so its folder keeps a *tombstone*: the outcome to report if an
  agent finds the process gone. It is rewritten before each deliberate kill.

**The limit.** An agent that was holding the image could go on serving it after the guest's process
had died. We chose one rule instead, that the image dies with the process, since a guest that survives
only while no agent restarts is not a promise that anyone can use.
That rule was wrong, and [images are now named files](images.md).
