# jobs-two-racks: a rack's evacuation left out a host whose agent named another rack

**Fixed.**

**How it showed.** The hosts file had a host in `r0`, and its agent said `r1`. `ferry evacuate r0` exited with 0 while that host still ran a guest (P58).

**Found by.** A tester of the operator's tools.

**Cause.** A host's rack is its agent's word, and was never compared with the file's.

**Fix.** Either may be the slip, so a job on that rack is refused, with both names, unless it covers the host anyway.

**Test.** `rack_of_the_hosts_file_is_ignored` failed in both of the tester's runs, and passed 5 runs of 5 after the fix.

**Cost.** None. Lists and selectors still go by the agent's word.

**Review.** A tester tried to break its latest fix by reading, and it held.
