# alarm-outlives-its-member: once a member of a full store had restarted, nothing could lift the alarm

**Fixed.**

**How it showed.** The store filled up, and its members were restarted. `ferry-store clear-alarm` then gave the space back, but `NOSPACE` stayed, so no cell had a leader again. That breaks P17.

**Found by.** A tester of the operator's tools.

**Cause.** etcd keeps an alarm under its member's id, and a member gets a new id whenever it rejoins or is recovered. `clear-alarm` lifted only the alarms of the present ids.

**Fix.** It frees space on every member, and then lifts each `NOSPACE` alarm that etcd lists.

**Test.** `alarm_outlives_its_member` failed before, and passed 5 runs of 5 after.

**Cost.** None.

**Review.** A tester tried to break it on real processes, with alarms from a backup and a member down, and it held.
