# libvirt-storage-blip-kills-a-vm-that-goes-back: a second of failed reads in a handover ended the source's QEMU, or a disk

**Partly fixed.** Found by an independent check of real VMs under faults, by a model.

**How it showed.** The shared storage failed from the commit on, and the destination refused. The VM was then lost, with `Assertion !(bs->open_flags & BDRV_O_INACTIVE) failed`, or ran on with its first disk dead.

**Cause.** `cont` reopens each qcow2 image. If a read fails, QEMU drops that image's driver for good, and that `cont` fails. The agent's next `cont` succeeds, since QEMU sets no error for a node without a driver, and leaves every later disk inactive.

**Fix.** `drives::check_fit_to_take_back()` comes before each way of taking disks back: the `cont` of both drivers, and the exports of a suspended VM or one with leases. It reads the start of each image that is not raw, past the host's cache, and the VM stays `stopped` while that fails. It also fails once QEMU has dropped an image, so no second `cont` is sent.

**Cost.** One query of QEMU and one read for each image, after an abort only. A VM waits for every qcow2 image, even an idle one.

**Still open.** The fault can begin between our read and QEMU's, or hit a later sector or a network disk, which Ferry does not read. QEMU then drops the image, and the VM stays stopped with that reason. `late` shows this.

Considered, and not tried: to build the dropped node again under libvirt's name (`qom-set` of the drive, `blockdev-del`, `blockdev-add`), which needs libvirt's options and secrets for the whole chain; or to load the saved state into a new QEMU on the source.

**Test.** `storage_blip_in_a_handover`, also `suspended` and `enrolled`. Its first form healed the storage at the first failed read, and so passed without the fix: QEMU's first two reads only probe the alignment.

**A regression.** An independent check of this fix, by a model, failed one read of an idle, read-only qcow2 disk in an abort. The VM then stayed stopped, where it used to run on without that disk (`dropped_idle_disk_stops_a_vm_for_good`).
We kept the fix, since without it QEMU aborts, or a guest runs with a dead disk that it writes to.

**Its mend.** If QEMU still has every writable disk of the XML, Ferry has it take each back by an export, since `cont` stops at the dropped one. Only then is `cont` sent.
The guest gets errors from the disk that is gone, and can't move until it is booted afresh.

Our first idea of a proof was the disk's write lock. But the destination's QEMU may still hold that, and ours would then be aborted by the first write. So the export asks to write: QEMU refuses that as read-only for a disk that it does not have, and as a conflict with the guest's device for one that it has. If those words ever change, the VM stays stopped.

An independent check, by a model, ran both orders of the disks under QEMU 7.2 and 10, and the VM ran on. It still waits for as long as the read-only disk can't be read at all.

A dropped writable disk still stops the VM. To run it would give the guest errors for every write, and that is its operator's choice: `virsh destroy` and a fresh start lose only its memory.
