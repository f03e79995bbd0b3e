# hung-disk-silences-a-host: a host fell silent when it had to start a program from a disk that hung

**Fixed.** Found by an independent check of the control plane, by a model.

**How it showed.** The disk with `ferry-guest` hung, and a guest was moved to that host, created there or verified. The host became unreachable, and could not be evacuated. Any hung mount beside the way to the agent's folders did the same.

**Cause.** The host's thread waited for the child's exec. It also examined each entry beside that way, to confine a model guest. The regular probe of the hypervisor was a twin, and so was a new start of `ferry-qemu list-domains`.

**Fix.** A `Preflight` reads the program's first page and makes the confinement on a thread of its own. The host's thread starts the program only after that, and gives up after 10 s.
The confinement no longer asks a mount's server anything. A disk that begins to hang between the preflight and the exec can still hold the thread, if its file system asks it again for what it has just cached.

Moving the exec itself to another thread was considered and dropped. A child that hangs there has a copy of each of the agent's descriptors, and so keeps images and connections from being freed.

**Tests.** `hung_disk_silences_a_host` in tests/bugs, in three forms, and `hung_disk_silences_a_host_that_lists_domains`.

**Cost.** One more thread in each agent, and two switches of thread for each launch.
