# failed-probe-wipes-a-hypervisors-facts: a host forgot that it can't move VMs in hybrid mode

**Fixed.** Found by a model, in reading.

**How it showed.** After one probe without an answer, a host's report lacked its `no_hybrid` and its CPU's features, by which the leader plans the moves of its VMs.

**Cause.** Each probe replaced the whole description.

**Fix.** A probe that fails changes only the reason why the hypervisor is unavailable.

**Test.** `HostCensus.AFailedProbeLeavesWhatWasKnownOfTheHypervisor`.

**Cost.** None.
