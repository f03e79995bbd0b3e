# B13: a damaged disk passed for a sound one

**Partly fixed.** A bit that flips inside a value in etcd's database goes unnoticed if no other member holds that record, as in a store of one, or if it flips while the member runs.

**How it showed.** One flipped bit in a record's length ended a log early, and members gave different answers. A member served a database with a flipped bit. A database that was cut short kept two sound members down.

**Cause.** A record that reached into the file's unused zeros counted as a torn write. Nothing read the database, and a member whose etcd could not start was chosen again for ever.

**Fix.** A record that is sound by its own length shows that its frame is damaged, and a log must reach as far as its database. Before a restart without a majority, each member walks its database and reports a checksum of every record.
Records never change, so the members can compare those that they share, however far each has got. The version that a log holds wins, and otherwise the most common. A disk that fails any check, or from which etcd exits three times,
counts as empty and is set aside. The others wait only if too few are sound, or if the damaged disk has entries that they lack.

**What was tried.** etcd's own two checks compare one hash of the whole database, so they can't say which of two members is wrong: one stops whichever member starts, and the other stops all writes. They were judged from their design, and not run.
A member's own log can't vouch for a record that is older than the log, so a lone member would need checksums that Ferry keeps itself. There was no time to build those.

**Test.** `damaged_log_passes_for_a_short_one`, `damaged_database_is_served` and `damaged_database_blocks_the_restart` each failed before, and passed 5 runs of 5 after. `test_store.py` and `restart_test.cc` have more.
Before the review's fixes, in 105 power cuts of stores of three and five, each with one random bit flipped in a log or database, the store came back whole with every confirmed key. `lone_damaged_database_is_served` shows what is left, and is expected to fail.

**Cost.** Every start of a member now reads its log and database once, and a wait without a majority does so at each look. The members wait for an operator if two databases differ and nothing says which is right, or if the damaged disk has the longest log.
Its last entries were then most likely never confirmed, but nothing can show that.

**Review.** A second reader ran two attacks, and both lost confirmed writes when another disk was old too. A disk whose label was damaged was not compared with the others, and a disk whose database was damaged was compared only up to
its commit index. Now any entry that can be read counts, even beyond damage in the log. Three tests in `test_store.py` set those scenes. They failed before, and passed 5 runs of 5 after. `recover` can't yet take entries from beyond such damage.
