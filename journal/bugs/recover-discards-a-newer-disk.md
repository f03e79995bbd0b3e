# recover-discards-a-newer-disk: a recovery dropped confirmed writes that another member's sound disk held

**Fixed.**

**How it showed.** One member was gone for good, and the other two waited for it. Nothing said which of them had the newer disk. `ferry-store recover` on the other one exited with 0, and a confirmed job and a cordon's reason were gone.
On a member with a new disk it emptied the whole store. That breaks P15.

**Found by.** A tester of the operator's tools.

**Cause.** `recover` looked at no disk but its own.

**Fix.** Without `--from`, it compares its disk with that of each member that answers. If one may hold more, even a damaged one, it refuses and names the most complete. It also refuses on a member that had not yet caught up,
if the disk in `previous/` holds more.

A tester then saw, by reading, that `--others-are-gone` also covered a member that was silent for just a second. On real members, the newest disk was passed over so. Without `--from`, `recover` now names the silent members, and goes on asking them for 5 s.
One that is silent for longer is taken to be gone, as the operator said.

**Test.** `recover_passes_over_a_slow_member` failed before that change, and passed 5 runs of 5 after. `recover_discards_a_newer_disk`, with `lagging`, `empty` and `rejoining`. Each failed before, and passed 5 runs of 5 after. `restart_test.cc` has the rule.

**Cost.** `recover` waits for the members that answer to read their disks, and 5 s for those that are gone. To begin from a less complete disk on purpose, the operator must first move the other's `current/` away.

**Review.** A tester tried to break it on real processes, in eight recoveries of three and five members with lagging, empty or damaged disks. Each named the right member, and lost nothing.
