# libvirt-power-off-loses-the-definition: a VM that powered off around its handover was defined on no host

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** A guest powered off between the source's undefining of its domain and its stop, or between its start on the destination and its definition there. It was shown as `shut_down`, and neither host's libvirt knew it, so it could not be enrolled or started again (P96). The source's `definitions` folder had the only copy.

**Cause.** libvirt forgets a transient domain that ends. `ferry-qemu` put the definition back only if it still found the domain, and its agent ends it as soon as it reports the shutdown.

**Fix.** It defines a domain that has gone, too, and tries that for up to 4 s before it reports the end of a VM that was its own.

**Test.** `vm_that_powers_off_in_a_handover_loses_its_definition`, and its form `destination`. Each failed its one run without the fix, and passed 5 runs of 5 with it. The tester's script, in which the guest powers itself off on the destination, passed its one run.

**Cost.** If libvirtd is down or hung just then, the VM's end is reported 4 to 8 s later, and the definition is still only in the source's `definitions` folder.

**Review.** A tester read it for a way to have the domain defined on both hosts, and found none: a copy that is held, or has been handed over, defines nothing.
