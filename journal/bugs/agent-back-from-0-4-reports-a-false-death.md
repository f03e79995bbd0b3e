# agent-back-from-0-4-reports-a-false-death: a guest that was deleted under 0.4 was later reported dead

**Fixed.** Found by a reading of the code, by a model.

**How it showed.** An agent went back to 0.4, its guest was deleted, and its host rebooted into this release. After a restore that guest was `lost`.

**Cause.** 0.4 carries the host's notes of its guests along unread, so they went out of date.

**Fix.** The agent leaves an empty folder among its outcomes, which 0.3 and 0.4 remove as they start. If that is gone, it drops those notes. The recorded boot would not do as a sign, since 0.4 leaves it alone.

**Test.** `agent_back_from_0_4_reports_a_false_death` failed before.

**Cost.** A host that has gone back can't tell a restored store of the guests that had died there.
