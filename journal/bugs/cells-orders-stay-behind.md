# cells-orders-stay-behind: what an operator had confirmed was lost when a host changed its cell

**Fixed.**

**How it showed.** The hosts file gave a host to another cell. A guest's changed labels were lost, so a `never_move` guest was moved. So were a deletion, a declaration of death and an uncordon that had yet to take effect.
An old cordon came back after a stay in a third cell, and a new one was lost if it was given while the controllers' files differed, or before a spell outside the file.
Until the host was heard in its new cell, its running guest got 404 and its name was given to another. And a job's count of moved guests fell (P15, P18, P24, P25, P27, P45 to P48, P95).

**Found by.** A tester who reviewed the controller's fixes.

**Cause.** [The fix of B32](B32-hosts-file-and-records.md) had the new cell copy only a cordon, and only once, while the old cell might still take commands.

**Fix.** Each new leader looks for its hosts in the other cells' records, and [takes over](../../src/programs/controller/cells/arrivals.h) any that has changed since it last did. It takes a cordon, a death or a pending uncordon at once, and a count of liftings says which of two records is later.
It takes the guests' records once the old cell has released the host, and until then it does not heed that host. A first draft did, and the test caught the host in service in 1 run of 5. The old cell answers 503 for a guest that it has set aside, until the new one has heard that host. A job's record takes over the count of the guests that leave.

**Test.** `host_changes_cell_and_orders_are_lost` in five forms, `labels_stay_in_the_old_cell` in two, `cordon_is_lost_while_files_differ`, `slip_in_hosts_file_gives_a_name_twice` and `moved_count_falls_when_a_host_changes_cell`
each failed in every run of the tester's, and passed 5 runs of 5 after the fix.

**Cost.** Each election reads the other cells' records of hosts. A cell that is given a host may wait 1.4 s for the old one, and has one more election if that is slower. The host is shown as unreachable until the old cell's leader has read the file. The records of hosts and guests have new fields.
As the manual says, the host must have no move under way: such a guest is relearned from its host. A pending uncordon does not open a host that was called safe in another cell, and an event says so.

**Review.** On real processes, a tester took a host and its guests through over 200 random steps in three cells: changes of cell, slips in one controller's file, elections, crashes of its agent, declarations of death, cordons, labels and deletions. Within 4 s of each step, the guests and their labels were as had been confirmed, and so was the cordon whenever the host was heard. No move or job was under way.
