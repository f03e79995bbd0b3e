# libvirt-set-of-pins-takes-reserved-cpus: an arriving vCPU that was pinned to a set of CPUs landed on reserved ones

**Fixed.**

**Found by.** Reading.

**Cause.** Only a pin to a single CPU was held against `reserved-cpus`.

**Fix.** A vCPU's set loses those CPUs. If fewer than two are left, it gets all the others of the host. The pins of the emulator and of I/O threads keep them, since operators put those there on purpose.

**Test.** `Arrivals.AVcpuThatHasASetKeepsOffReservedCpusThoughItsEmulatorNeedNot`. It was not run on real processes.

**Cost.** None.
