# libvirt-panicked-vm-leaves-its-variables: a VM that panicked at its stop moved without its UEFI variables

**Fixed.**

**Found by.** A tester who read [the fix that caused it](libvirt-panic-at-the-stop.md).

**How it showed.** A VM with a file of UEFI variables on each host panicked just before its stop, and was moved paused. It was destroyed there, and that host's file was blank.

**Cause.** QEMU fills that file only when the VM next runs, so a suspended VM of this kind may not move. That fix made the VM a suspended one after this had been checked.

**Fix.** The source checks again once it has saved the VM. The move is aborted, and the VM stays paused where it was.

**Test.** `panicked_vm_leaves_its_uefi_variables_behind` fails without the fix, and passed 5 runs of 5 in each mode with it.

**Cost.** None.

**Review.** On real processes, in one run, the tester who found it went on after the aborted move. The VM was still shown as crashed after a restart of its agent. After a reset and a resume it wrote to its disk, and then moved with its variables. The scene has SeaBIOS in flash and a mark in the file, not UEFI firmware.
A tester later ran the scene once each with an `on_crash` of `restart` and of `destroy`. Both moves were aborted, and the variables stayed. The first VM ran again on its source, and the second was reported as ended by its panic.
