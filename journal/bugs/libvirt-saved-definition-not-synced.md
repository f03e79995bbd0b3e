# libvirt-saved-definition-not-synced: a domain was undefined before the copy of its definition was on disk

**Fixed.**

**Found by.** A tester, by reading.

**How it showed.** `strace` showed no sync before the source asked libvirt to undefine the domain. The copy in `definitions/` is there in case both hosts fail, and a power cut could have left it empty or absent.

**Cause.** The file was written and renamed, but not synced.

**Fix.** The file, its folder and the data folder are synced first. The definition is read again afterwards, so that one which is given meanwhile is not lost. As before, a move goes on if the copy can't be saved.

**Test.** `saved_definition_is_not_durable` failed without the fix, and passed 5 runs of 5 with it. It reads the system calls, and cuts no power.

**Cost.** Three syncs and one more question to libvirt in a real VM's handover, before it stops. Their time was not measured. A data disk that hangs now holds up the handover.

**Review.** A tester only read the change, and found nothing beyond its cost.
