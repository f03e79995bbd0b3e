# cells-shared-guest-is-listed-twice: a guest was listed twice for good after one end of its move had changed cells

**Partly fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** A source that kept a lost guest's image was given to another cell. That guest was then `lost` in one cell and `migrating` in the other, and no command could name it, so the host was never safe.
Either end of a move under way did the same to a running guest, which was also paged as presumed lost.

**Cause.** A leader took in a move, with its guest and its other end, from one end's report, though the hosts file had the other end in another cell.

**Fix.** A leader does not hear a host while it shares a guest that the leader does not know with a host of another cell. A concern names the guest. The two agents finish their move by themselves, and the host is then heard.
A leader whose own guest has moved to another cell's host steps down, and the next sets that guest aside.
A first draft went only by the moves in a report, and failed two forms: a kept image names no move, and nor does a guest that a new agent has only just found. So an image that does not simply run also counts, if the host's old cell has that guest.
For a lost guest, the operator gives the host back and deletes the guest.

**Also considered.** To strip such a move from the report would have the new cell call a guest lost as it leaves. To keep the host in its old cell until it is free would need every controller to route hosts by the store, and not by the file.

**An independent check of the fix,** by a model, found two ways in which it left a sound host unheard for good: the other cell's record was a backup's, or that cell had been merged away. Neither record counts any more.
It also found that a lost guest is still listed twice if its dead destination changes cells, since the record goes with that host, and the source's image then makes another.
It saw once, too, that if an end dies after a change of cells in mid-move, the other stays unheard until the two are in one cell again.
To refuse that source would silence a host that nobody has touched. To ignore its image would keep it from ever being freed.

**The second fix.** Both records stay, and the API takes two that are lost under one uid for one guest. It shows one, and a deletion goes to both cells, so the source is freed.
`ferry status` added up each cell's counts, and so still counted two. Each cell now sends the uids of up to 10,000 such guests with its status, and the sum leaves the repeats out. Each cell's own gauges still have the guest.

**Test.** `shared_guest_is_listed_in_two_cells`, in five forms. Each failed before the fix. `destination lost` made two records only if the new cell read the first before the source reported, so `late` holds the source until then. `late counted` looks at the status. `restore_keeps_a_moved_host_unheard` and `merge_keeps_a_lost_guests_source_unheard` guard the rest.

**Cost.** Until then the host's other guests are `unknown`. Each move in a report costs one lookup in the hosts file, and a new leader reads the guests of each cell from which it has a host.
