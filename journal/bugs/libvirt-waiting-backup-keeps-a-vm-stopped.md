# libvirt-waiting-backup-keeps-a-vm-stopped: an enrolled VM stayed stopped after an abort for as long as a backup lasted

**Fixed.** Found by an independent check of [another fix](libvirt-waiting-command-kills-an-enrolled-vm.md), by a model.

**Cause.** That fix kept the hold during any job of libvirt's but the handover's own. The hold makes a save or a dump fail at once, but a backup that had waited for a restarted libvirtd began, and went on.

**Fix.** The hold is released during a backup too, which does not ask QEMU to give its disks up.

**Test.** `waiting_backup_keeps_an_enrolled_vm_stopped`.

**A second cause.** The test failed once in five at a load of 200. By reading, the backup began between Ferry's look for a job and the start of its own, which then waited 30 s. Ferry now watches for a backup during that wait.
