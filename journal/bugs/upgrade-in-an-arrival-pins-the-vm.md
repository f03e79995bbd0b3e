# upgrade-in-an-arrival-pins-the-vm: a VM that began to arrive during an upgrade could not be moved again

**Fixed.** Found by an independent check of upgrades, by a model.

**How it showed.** A destination's package was replaced in the second between the start of an arriving VM's `ferry-qemu` and that of its QEMU. The move completed, but libvirt's job for the arrival stayed, so every later move was aborted. It showed from 0.4 to this release, and back.

**Cause.** QEMU loads whichever `libferry-qemu.so` is installed. `ferry-qemu` and that library end the job together, and their steps have changed since 0.4.

**Fix.** Those steps have a version, and each side refuses another before the VM is handed over. `ferry-emulator` refuses a `ferry-qemu` of 0.4, and `ferry-qemu` refuses a library of 0.4. The job tries the move again, with a matching pair.

**Not chosen.** Both sides could have kept the steps of 0.4 for a partner of 0.4, but those crash libvirtd 11.3. `ferry-qemu` could hand over its own library, but 0.4 neither sends nor takes one.

**A twin that was none.** A domain that is enrolled under one release and started under the other also gets a mixed pair. It has no arrival to end, so it starts and moves, and is not refused. A library of 0.4 can't say that the lock manager is sanlock, so, by reading, such a VM is moved as one that 0.4 started.

**Test.** `upgrade_in_an_arrival_pins_the_vm` in tests/bugs, in both directions. `enrolment_outlasts_an_upgrade` guards the twin, and passes without the fix too.

**Cost.** One aborted move for each arrival that meets that second. A `ferry-qemu` of 0.4 gives its reason only as "QEMU did not start". Every arrival asks the library one more question as QEMU starts, outside the blackout.
