# libvirt-tpm-is-not-flushed: a source erased a TPM's state before the destination's copy was on disk

**Fixed.**

**Cause.** swtpm writes the state that arrives, and does not sync it. The source's libvirt erases its own copy when the move is confirmed. A power cut on the destination before the kernel had written that file would have lost the state on both hosts.

**The rule.** A destination gives its completion proof only once it has on disk whatever the source will then forget.

| what | how |
| --- | --- |
| a TPM's state, and UEFI variables | Once the VM runs, `ferry-qemu` syncs their file systems, since it may not open the files. Until then it says `owes_flush`, and its agent does not count it as started |
| the definition and its autostart | The destination saves them in `definitions/` before the stop, or refuses the VM. It also syncs libvirt's folders after the define, as libvirt syncs only the file |
| disks | QEMU flushes them before it gives them up, and nothing erases them |

| another option | why not |
| --- | --- |
| sync within the Load | It is simpler, and a failure would give the VM back. But the stopped VM would wait for all that is dirty on that file system |
| never erase the source's copy | Its secrets would stay on every host that it has visited, and the destination would still boot with a blank TPM |
| have the proof wait for the define | A destination's libvirtd that is down would hold up the source's reboot |

**Cost.** The move of a VM with a TPM or UEFI ends later by the sync and up to 0.2 s. The VM runs meanwhile. A sync that fails is not repeated, since Linux would then report success: the move waits, and the source keeps its copy.
A sync also reports any earlier failure on its file system of which nobody has heard. So a destination syncs once before the stop too, and a failure then only costs one attempt.

**Tests.** `tpm_is_erased_before_it_is_flushed` reads system calls, and cuts no power. `AGuestHasNotStartedUntilItsFilesAreOnDisk` checks the order. `test_arrival_flush.py` makes the sync fail and hang.
