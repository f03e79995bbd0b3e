# libvirt-definition-in-a-handover: a `virsh define` that succeeded while a cut held the handover was thrown away

**Partly fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** The VM was stopped on its source, and was defined anew there. The move was aborted, and the VM had its old definition again (P96).

**Cause.** The source kept the first definition that it had taken away, and dropped any later one.

**Fix.** It keeps the latest, and an aborted move puts that back. **What is left,** by reading: if the move completes, the destination has the old definition, since nothing travels after the handover but pages. The new one is only in the source's `definitions` folder.

**Test.** `definition_of_a_handover_is_lost`. The tester's form of it failed 2 runs of 2 without the fix. It passed 5 runs of 5 with it.

**Cost.** None.

**Review.** A tester defined the domain twice during the held handover, on real processes. After the abort it had the second definition. That was one run.
