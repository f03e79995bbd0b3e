# libvirt-definition-in-a-handover: a `virsh define` that succeeded while a cut held the handover was thrown away

**Partly fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** The VM was stopped on its source, and was defined anew there. The move was aborted, and the VM had its old definition again (P96).

**Cause.** The source kept the first definition that it had taken away, and dropped any later one.

**Fix.** It keeps the latest, and an aborted move puts that back. **What is left:** if the move completes, the destination has the old definition, since nothing travels after the handover but pages. The new one is at best in the source's `definitions` folder, which gets it only if Ferry looks at the domain again before that copy ends.

**What was tried.** No fix for that was written. libvirt asks neither QEMU nor a hook before it defines a domain, so we know no way to refuse the command. To send the definition after the VM would take a new message, and a rule for when the destination's has been changed too. A definition in the source's last moment would still be lost.

**Test.** `definition_of_a_handover_is_lost`. The tester's form of it failed 2 runs of 2 without the fix. It passed 5 runs of 5 with it. `change_in_a_handover_stays_behind define` shows what is left, and is expected to fail.

**Cost.** None.

**Review.** A tester defined the domain twice during the held handover, on real processes. After the abort it had the second definition. That was one run.
