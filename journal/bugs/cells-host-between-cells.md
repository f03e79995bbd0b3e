# cells-host-between-cells: while the controllers read a new hosts file, a host was in no cell, or in two

**Fixed.** Found by an independent check of the API, by a model.

**How it showed.** If the old cell had read the file first, `ferry evacuate RACK` exited with 0 while a guest ran on there, and lists lacked the host and its guests. If the new cell had, the host was listed twice. A cordon could go to the new cell while the old one gave the host a guest, and an uncordon could be undone (P36, P45 to P47, P58, P105).

**Cause.** The release of a host ordered only its records and reports. Requests went to whichever cell answered first, and no cell answered for a host that had been released and not taken over.

**Fix.** One cell at a time answers for a host. The new one refuses requests and jobs for it until the release. From then until another cell has a record of it, the old one refuses them, with 503, and so do the fleet's lists. With `partial` a list names that cell instead. A list shows a host once.
If the new cell had read the file first, a list still lacked the host's guests for half a second after the release. Now each cell's list names the releases that it has made and that it awaits, and a match gives 503 too.

**Tried in vain.** The old cell first waited for proof that its last record had been taken over. An independent check, by a model, showed that a mended slip then left all lists at 503 for good: `mended_slip_stops_all_lists`.

**What it does not cover.** The counts of `ferry status` can be off by such a host, beside the notice that the files differ.

**Test.** `evacuation_misses_a_host_between_cells`, and `cordon_in_the_new_cell_admits_a_guest` in two forms. `list_misses_a_released_hosts_guest` failed before in two runs of three.

**Cost.** Those 503s last for about a second, or for as long as the two leaders' files differ.
