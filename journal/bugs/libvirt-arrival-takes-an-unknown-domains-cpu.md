# libvirt-arrival-takes-an-unknown-domains-cpu: an arriving VM was pinned to a CPU that a domain outside Ferry had to itself

**Fixed.**

**Found by.** Reading the code.

**Cause.** A host counted only its guests' pins.

**Fix.** The census has each unknown domain's pinned CPUs. A destination keeps clear of those that one domain has, and treats the others as shared. It takes both out of the room that it reports, so the planner agrees with it.

**Test.** `arrival_takes_an_unknown_domains_cpu` failed before the fix.

**Cost.** None.
