# libvirt-definition-in-a-handover: a `virsh define` that succeeded while a cut held the handover was thrown away

**Partly fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** The VM was stopped on its source, and was defined anew there. The move was aborted, and the VM had its old definition again (P96).

**Cause.** The source kept the first definition that it had taken away, and dropped any later one.

**Fix.** It keeps the latest, and an aborted move puts that back. From the stop on, it also looks at the domain five times a second. It saves a new definition in a file of its own, which no later move overwrites. If the move completes, the agent names that file in a warning, and counts it.

**What is left.** The destination still has the old definition, since nothing travels after the handover but pages. A definition that comes after the last look stays in the source's libvirt, as if it had been given after the move, and nothing reports it. The warning is only in the agent's log and metrics, and not in `ferry status`.

**What was tried.** Keeping and reporting it is what came of the attempt. libvirt asks neither QEMU nor a hook before it defines a domain, and takes no lock that we could hold, so we know no way to refuse the command. To send the definition after the VM would take a new message, and a rule for when the destination's has been changed too. That was not written, and would still miss a definition in the source's last moment.
To report that one takes a look at libvirt after the source's copy has ended, as for [a live change](libvirt-live-change-meets-the-stop.md). That was not written either.

**Test.** `definition_of_a_handover_is_lost`. The tester's form of it failed 2 runs of 2 without the fix. It passed 5 runs of 5 with it. `late_change_is_dropped_in_silence` checks the files and the warning; it failed its one run without them, and passed 5 runs of 5. `change_in_a_handover_stays_behind define` shows what is left, and is expected to fail.

**Cost.** A source calls libvirt five times a second for each VM that it has handed over.

**Review.** A tester defined the domain twice during the held handover, on real processes. After the abort it had the second definition. That was one run.

**Review.** A tester looked for a false report of a late change, in four completed and two aborted moves of a real VM. No file was saved.
