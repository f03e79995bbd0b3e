# suite-linux-never-boots: the lab's Linux guest now and then hung as it booted

**Fixed.** The fault is in QEMU 7.2's emulator. It struck before any move, and the lab now avoids it.

**Found by.** CI.

**How it showed.** CI failed `linux-roll-hybrid` and `test_a_busy_vm_moves_there_and_back`, each of which waited in vain for a guest to boot. The first kept its console:
the second processor answered other interrupts, but had had no tick since early in the boot. The other kept none, so we only infer that its cause was the same. `linux-every-phase` had once failed so too.

**Cause.** While one emulated processor maps or unmaps a PCI device, another's write to its interrupt controller can be lost. If that write ends a timer's interrupt, or sets the next, the timer stops.
Linux maps each device many times as it sizes them, with all processors running. Over 1,300 plain boots never showed it, so we [forced it](../experiments/lost-timer/README.md) with no part of Ferry:
of 10 guests that remapped a device for 50 s, 7 lost the timer and 1 crashed QEMU, and none of 4 that left it alone did. In one, QEMU's monitor showed the timer's interrupt as never ended.
We believe that the processor uses an index into the old map of memory, but did not confirm that in QEMU's code.

**Fix.** The guest boots on one processor, and starts the others once its drivers are loaded. QEMU's trace shows no change of the map after that. The emulated host that runs agents on Linux 6.1 does the same.
Our earlier guess, the kernel's check of its timer, was not the cause.

**Test.** `test_the_labs_linux_maps_its_devices_before_its_second_processor_runs` fails without the fix. A boot that fails now shows its console in every test.

**Cost.** None. Every guest has all its processors before it is ready, and so for every move.

**Review.** A tester found the change of the lab as strict: both of a guest's vCPUs were busy before and after a move, and with B1's bug put back its unit case and its case of huge pages still failed. The case of merged pages and the soaks were not run so.
