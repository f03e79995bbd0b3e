# restart-forgets-a-booting-guests-memory: a restarted agent gave away the memory of a guest that was still booting

**Fixed.** Found by an independent check of moves and agents, by a model.

**How it showed.** An agent restarted while a guest with `huge_pages` filled its memory. A move was admitted into the rest, and the booting guest failed.

**Cause.** A new agent owed room only to guests without `huge_pages`. The others were promised theirs again only once they ran.

**Fix.** Every adopted guest with `huge_pages` is owed all of its pages, but for those in the pools, until it has them.

**Test.** `restart_forgets_a_booting_guests_memory` in tests/bugs.

**Cost.** None.
