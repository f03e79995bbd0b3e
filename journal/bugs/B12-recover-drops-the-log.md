# B12: a recovery dropped confirmed writes that were in the survivor's log

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** After a power cut and the loss of two disks, `recover` said that it held what the third did, and the last writes were gone.

**Cause.** It copied only etcd's database, which is written up to 100 ms after a write is confirmed.

**Fix.** `recover` copies the member's folder, marks the copy's whole log as committed, and has an etcd that can reach nobody apply it. The new store is made from that database.
Entries that were never confirmed may be applied too, which is harmless, as their clients got no answer. A damaged log or database is refused. If the log is gone it uses the database, and says what may be missing.

**Test.** `recover_drops_confirmed_writes` lost 2 writes before, and passed 5 runs of 5 after. `test_a_recovery_under_load_keeps_every_confirmed_write` cuts the power under load, with one member and with three.

**Cost.** A recovery needs room for a second copy of the member's folder, and the time to apply its log.

**Review.** A second reader read it, and found nothing.
