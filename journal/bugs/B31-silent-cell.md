# B31: after the store was lost, a silent cell did not exist, and "all" left it out

**Fixed.**

**How it showed.** One cell was cut off while the controllers came back with empty disks. `ferry evacuate all` exited with 0 without its hosts, and `ferry status` showed nothing amiss.

**Cause.** A cell came to exist only when one of its hosts called.

**Fix.** The hosts file makes the cells ([B27](B27-invented-cells.md)). So a silent cell has a leader, its hosts are shown as unreachable, with the remark that their guests are not known, and a job on `all` covers them. A cell that has never had a leader is claimed only after its controller has been up for 0.6 s. Otherwise the first to start would take every cell, and hand them over in the fleet's first seconds.

**Test.** `silent_cell_is_left_out_of_all` failed before the fix, and passed 3 runs of 3.

**Cost.** A listed cell takes its share of the fleet's ceiling before any of its hosts has started. While the store has no record of a silent host, a look at one of its guests still gets 404, and its name can be given again; the two guests are then both shown.
