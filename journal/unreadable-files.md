# Files that can't be read, and files that must last

*2027-01-09* A model read the places where a failed read counts as an empty file, and each writer of a file. It asked whether that can open, admit, pass or erase anything.

**These could, and were changed.**

| place | what went wrong | now |
| --- | --- | --- |
| an agent's outcomes | one that could not be read was removed, though it may tell of a loss | it is left for the next agent |
| the XML that a before-move command may edit | an unreadable definition counted as one that the command had removed | the move fails |
| `ferry keys rotate` | a member whose certificate could not be read kept its old key, in silence | the step fails |
| the note of a failed patch | the controller replaced the run's synced note with one that it did not sync | it is synced |

tests/bugs/unreadable_file_counts_as_absent.py shows the first and the third. The other two were only read.

**These stay as they are.**

| place | why an empty text does no harm |
| --- | --- |
| the level's file, the board's UUID, a disk's identifier, the list of qualified platforms, AppArmor's rules, QEMU's open files, a store member's URL, other certificates | nothing matches it, so the check fails, or the value counts as unknown |
| a label, checkpoint or definition that is compared before it is written | it is written again |
| a store's snapshots and log | the disk then counts as damaged |
| a store's lineage | a disk of another store is set aside, and never erased |
| a host's `past` | its leader tells it again of its standing, labels and losses |
| a child's output, and /proc of a process that may have ended | the process is gone, or only a message is shorter |
| the kernel's counts of memory | no room is found |

**Writers.** Every lasting file goes through `write_file_durably`, with these exceptions.
A store's fresh label and a domain's definition are synced by their callers, together with other files. The frames that `go_on_alone` adds to a log are synced by etcd, before it confirms a write.
An agent's copy of an outcome is not synced, since a move waits for it. A guest's death is noted in `past` too, which is.
