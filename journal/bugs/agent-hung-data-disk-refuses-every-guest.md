# hung-data-disk-refuses-every-guest: a host whose data disk hung could start no program

**Fixed.** Found by an independent attempt to break an earlier fix, by a model.

**How it showed.** The disk above a host's data folder hung. A model guest's move to that host was aborted, and `ferry vm verify` failed there too.

**Cause.** Each model guest's Landlock ruleset is made by looking at the way to the agent's folders. That held the one thread which also reads every program before its start.

**Fix.** Rulesets have a thread of their own, and the first is made when the agent starts. If a new one takes over a second, the last is used again.

**Test.** `hung_data_disk_refuses_every_guest` in tests/bugs.

**Cost.** One thread and one descriptor.
