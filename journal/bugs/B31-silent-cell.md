# B31: after the store was lost, a silent cell did not exist, and "all" left it out

**Partly fixed.** After the whole store is lost, a guest on a host that has yet to report gets 404, and its name can be given to another guest.

**How it showed.** One cell was cut off while the controllers came back with empty disks. `ferry evacuate all` exited with 0 without its hosts, and `ferry status` showed nothing amiss.

**Cause.** A cell came to exist only when one of its hosts called.

**Fix.** The hosts file makes the cells ([B27](B27-invented-cells.md)). So a silent cell has a leader, its hosts are shown as unreachable, with the remark that their guests are not known, and a job on `all` covers them. A cell that has never had a leader is claimed only after its controller has been up for 0.6 s. Otherwise the first to start would take every cell, and hand them over in the fleet's first seconds.

**What is left.** Nobody knows the guests of a host that is silent and has no record. Answering 503 for every unknown name would be true, but a listed host that has never started looks the same, and would then stop every creation in the fleet. That was argued, and not built. If a name is given again, both guests are shown, and commands refuse the name. `unheard_hosts_guest_is_not_found` is expected to fail.

**Test.** `silent_cell_is_left_out_of_all` failed before the fix, and passed 3 runs of 3.

**Cost.** A listed cell takes its share of the fleet's ceiling before any of its hosts has started.
