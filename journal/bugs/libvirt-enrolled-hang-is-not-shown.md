# libvirt-enrolled-hang-is-not-shown: an enrolled VM whose QEMU hung was shown as running

**Fixed.** Found by an independent check of enrolled VMs, by a model.

**Cause.** A hung libvirtd was thought to look the same.

**Fix.** It does not: a libvirtd that is well says for how long QEMU has owed it an answer. While a look goes unanswered, a thread asks that, and the VM is `unresponsive` after the same 2 s as any other.

**Test.** `enrolled_hang_is_not_shown`.
