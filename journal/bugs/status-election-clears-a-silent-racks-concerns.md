# status-election-clears-a-silent-racks-concerns: an election cleared the concerns of a silent rack's guests

**Fixed.** Found by an independent check of the clients and connectors, by a model.

**How it showed.** After a restart of the leader, `guest_disobeys` was announced as cleared for as long as its host was silent. `moves_paused` was cleared and raised anew.

**Cause.** The first came only from a report that this leader had heard. The second waited for 3 s of silence, but a leader is ready after 2 s.

**Fix.** A host's record names its stopped and unresponsive guests. A move's record is also written when it pauses and resumes, and a committed move between two silent hosts counts as paused at once.

**Test.** `election_clears_a_silent_racks_concerns` in tests/bugs, and status/figures_test.cc.

**Cost.** One write for each such change. A move that never pauses has none.
