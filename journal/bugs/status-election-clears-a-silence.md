# status-election-clears-a-silence: an election says for a second that a silent host is no longer a concern

**Fixed.**

**Found by.** A tester of the store's recovery, who saw `ferry status` say "Nothing needs attention" beside 2 unreachable hosts.

**How it showed.** A host's agent was down, and that had been announced. Its cell's leader crashed. An event then said that the concern had cleared, though the host was still silent.

**Cause.** A cell's old concerns stand until its next leader is ready, which takes 2 s. But that leader calls a host silent only after 3 s.

**Fix.** For 3 s after a controller first sees a leader ready, it keeps that cell's concerns about silent hosts, as long as the leader counts an unreachable host and has named no silent one (`Watch::may_yet_miss_hosts`). Nor does it announce that they have cleared.
A controller that has itself just started has no old concerns to keep. It announces no end, but its status names the host only after that second, as it would a host that had just fallen silent.

**Test.** `election_clears_a_silent_host` failed before the fix, and passed 5 runs of 5 with it. It also checks that the concern clears once the host is back.

**Cost.** If the silent hosts come back during an election, and the cell has an unreachable host that is no concern, such as a retired one, the concern clears about 3 s late.

**Review.** A tester only read the change, and found no fault.
A second tester, in one run with two silent hosts, restarted the leader twice, crashed it once, and crashed all three controllers. No event cleared either concern until the hosts were back, and then both cleared. But after each of the three faults in which a controller started again at once, the status named no silent host for under a second, while it counted two as unreachable.
