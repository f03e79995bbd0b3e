# jobs-rack-selector: `--selector rack=r0` left out a host that the hosts file has in r0

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** One agent named another rack than the hosts file did. `ferry evacuate all --selector rack=r0` exited with 0, and left that host's guest in the rack.

**Cause.** [The check for such a difference](jobs-two-racks.md) looked only at the names in a job, and not at its selector.

**Fix.** A job is refused if it would cover a host by the file's rack, but does not by the agent's. Lists, and so `ferry host cordon --selector`, still go by the rack that they show, which is the agent's.

**Test.** `rack_selector_leaves_out_a_listed_host` failed in the one run without the fix, and passed 3 runs of 3 with it.

**Cost.** Such a job can't start until one of the two files is mended.

**Review.** A tester read it, and saw on real processes that plans by rack and selector are still accepted where the two racks agree. It held.
