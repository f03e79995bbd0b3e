# libvirt-command-changes-what-a-vm-reads: the command before a move could change a VM's file of UEFI variables, or a backing file

**Fixed.**

**Found by.** An independent check of real VMs, by a model. It came from reading, and unit tests then showed it.

**How it showed.** The controller accepted a new `<nvram>` in only one of the two XMLs, another format for a backing file, and another backing file or volume in the definition. The VM would have read other data, at once or from its next start (P176).

**Cause.** `<nvram>` and all of `<backingStore>` counted as the host's side. Only a disk's top layer was compared between the live XML and the definition, and a volume not at all.

**Fix.** `<nvram>` and a backing file's format may not change. Each source in a definition must follow the live XML's, or else keep its name.

**Test.** Three tests in `domain_change_test` failed before the fix. This was not run on real processes.

**Cost.** A command that moved `<nvram>` is refused. No document allowed that.
