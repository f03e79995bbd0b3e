# V1: `ferry vm adopt` damaged the VM, and exited with 0

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** IDE disks and CD-ROMs vanished at once, and the boot order, sector size and identity at the next reboot. A check from outside found it at `1594943`.

**Cause.** Ferry described the hardware in its own terms, and dropped what those lacked.

**Fix.** `adopt` is gone. A real VM is [a libvirt domain](../libvirt.md), and `ferry vm enrol` keeps its XML. It came with the rework of 0.3.

**Test.** `test_an_enrolled_domain_keeps_its_drives_boot_order_and_identity` in [test_linux_fleet.py](../../tests/integration/test_linux_fleet.py) and `test_nothing_about_the_machine_changes_in_a_move` in [test_libvirt.py](../../tests/integration/test_libvirt.py).
A second reader ran them on 0.3, where they passed, and not on the old code. The first was added later, as nothing had compared an enrolled domain's hardware. It can't run on the old code, which has no `enrol`.

**Cost.** An existing domain needs one restart or one ordinary migration to come under Ferry.
