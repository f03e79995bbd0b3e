# libvirt-snapshot-at-arrival: a snapshot just after a move was missing from the definition, or a rollback of it was undone

**Fixed.**

**Found by.** An independent check of real VMs, by a model.

**How it showed.** A script repeated `virsh snapshot-create-as --disk-only` on a destination until it succeeded. For a `network` or `volume` disk the definition then named the disk beneath the overlay, so the next start lost every later write. And a `virsh define` that rolled back a snapshot soon after a move was overwritten.

**Cause.** The domain was transient from the end of its arrival's job until Ferry defined it. Ferry made up for that by adding overlays during its next four looks at a movable VM. That knew only files and block devices, and could not tell a missed snapshot from a rollback.

**Fix.** A define takes no job, so the domain is now defined within the arrival's job. A snapshot that has waited finds a definition, and libvirt changes that itself.

Some domains must still be defined beside other commands: a new one, one that is enrolled, one that comes back to a libvirt that has forgotten it, and one with autostart.
For those, each disk whose source has changed since the definition was taken is changed in it before the define, whatever its kind. That is checked once more, at once after the define, and never later.

**What we did not do.** A domain with autostart could be defined within the job too. But its flag can be set only after the job, so a dump that had waited would stretch [the moment in which a `--disable` is lost](libvirt-autostart-gaps.md) to that dump's length.

**Test.** `snapshot_at_arrival_loses_writes` and `early_rollback_is_undone`, in both forms each, failed before the fix. `test_libvirt_snapshots` checks the order of the define and the job's end, and holds Ferry's define back while a snapshot gets in.

**Cost.** The arrival's job ends later by one define and one sync of libvirt's folder. The VM runs meanwhile.
