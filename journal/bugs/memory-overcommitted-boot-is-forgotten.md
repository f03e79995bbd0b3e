# overcommitted-boot-is-forgotten: with `overcommit`, a restarted agent gave a booting model guest's room away

**Fixed.** Found by a model, while it mended the same bug for guests with `huge_pages`.

**How it showed.** A move took the room, and the booting guest failed.

**Cause.** Only the agent that creates a model guest knows how much its workload will fill. The next agent owed it nothing.

**Fix.** An agent that finds a model guest which has never answered owes it its whole size, until it runs. Reading the workload from the process's arguments was dropped, since a hung process can block that read.

**Test.** `restart_forgets_a_booting_guests_memory overcommit`.

**Cost.** Until that boot ends, the host may refuse a guest that would have fitted.
