# hung-data-disk-refuses-every-guest: while the disk above a host's data folder hangs, no model guest can move there

**Open.** It lasts as long as the disk hangs.

**Who found it.** An independent check of the fixes for hung disks, by a model.

**How it shows.** The data folder lies below its disk's mount point, and that disk answers no lookup. A move to the host is aborted after 10 s, and `ferry vm verify` of a guest there then fails too. The errors name a program whose disk is sound, or the move's says that the hosts did not reach each other in time.

**Cause.** At each launch, `make_confinement` resolves the data folder's path, and lists the folders above it. That holds the one thread of preflights, behind which every later start waits.

**Fix.** None has been tried. The agent could make its ruleset once, or fall back on the last good one.

**Test.** `hung_data_disk_refuses_every_guest` is expected to fail.
