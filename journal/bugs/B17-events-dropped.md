# B17: a controller's restart dropped audit entries and the events of losses

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A deletion had no audit entry, and a loss had no event and so no webhook, if the controller was stopped or killed just afterwards. A controller that had just started answered with an empty list.

**Cause.** Events waited in memory for a write of their own. Nothing asked whether the list had been read.

**Fix.** A leader stores its events, and each command's audit entry, as notes in the same write as the records (`cells/notes.cc`). A note is erased once the event log has its events, and the next leader adds those that are left. Each event has a nonce, so it is stored once. A 2xx waits, for up to 1.5 s, until its own audit entry is in the log. SIGTERM sends what is left. Until the list has been read, the answer is 503. A crash can still lose the latest events that go with no stored change, such as a request that was refused for its role.

**Test.** Before the fix `controller_restart_drops_events` lost 3 of 4 audit entries and 4 of 4 losses, and with `crash` 4 and 3. `fresh_controller_has_no_events` got an empty trail after 3 of 5 restarts.

**Cost.** A request that changes something takes one more read and write of the store. Each event of a leader is written twice, and erased once. The store has new keys under a cell's `notes/`, which 0.2 ignores. If a write needs several transactions and is cut short, an event may be told again by the next leader. SIGTERM takes up to 1 s longer without the store.

**Review.** A second reader read it, and found nothing.
