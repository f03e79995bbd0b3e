# store-full-tmpfs-blames-the-disks: a store whose tmpfs was full said that its disks were gone

**Fixed.** Found by an independent check of the store, by a model.

**How it showed.** `ferry-store status` told the operator to run `recover`, though every disk was sound (P17, P40).

**Cause.** Three exits of etcd counted against the disk, whatever their cause. The unit's tmpfs also had only systemd's default size.

**Fix.** An exit with a full tmpfs is named as such. The member keeps its disk, and starts again when there is more room, or after a minute. The unit's tmpfs may hold 8 GiB.

**Test.** `full_memory_folder_is_blamed_on_the_disks`, which now also demands the true reason, and every write afterwards.

**Cost.** None.
