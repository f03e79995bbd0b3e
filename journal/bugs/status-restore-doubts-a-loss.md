# status-restore-doubts-a-loss: after a restore, a proven loss is only presumed until every host is heard

**Fixed.** 0.3 has it too.

**How it shows.** In seed 18201 of the promises, a guest was `lost` when its host lost power. A later backup was restored. The guest was `presumed_lost` for about 3 s, and then `lost` again. P30 says that `lost` is final.

**Cause.** [A backup's loss may have been retracted since](status-loss-in-a-backup.md), so a leader doubts each one until every host of the cell has been heard or found dead.
A record had no field for what proved the loss, so those that could never be retracted were doubted too.

**Fix.** A guest's record says whether its loss is proven: every host that could have it has answered, or the power probe has found it off, and no operator's word stands in for either. A restore doubts only the other losses.
A loss that 0.2 or 0.3 recorded becomes proven once a leader has heard every host.

**What no fix can remove.** A backup that was taken after `declare-dead` is the same whether or not the operator was right. So that loss is still `presumed_lost` after a restore, until the resync.
The power probe is believed, as it is everywhere else, and so is a host about its own guest. If either lies, and a backup of that moment is restored, the guest is `lost` until its host is heard.
In 20,000 simulated runs with restores, 13 retracted a proven loss. In each of them a host had made up moves.

**Test.** `restore_doubts_a_proven_loss`, and the tests named `Restored.ALoss…`. In the Spin model, `no_false_proof` says that a guest with a proven loss can't run, whoever was declared dead.

**The check that found it** made these runs, at `f3edb72` and `e30df85`. Two more on the last code of that day, with the seeds 19411 (hybrid, with real VMs) and 19412 (post-copy), broke nothing.

| seed | mode | seconds | requests | confirmed writes | handovers | patches | faults | and | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 18201 | postcopy | 272 | 8,922 | 851 | 133 | 22 | 81 | 3 lost stores, 31 late requests | P30 |
| 18202 | hybrid | 265 | 8,922 | 821 | 87 | 19 | 97 | `defaults` | none |
| 18203 | hybrid | 271 | 8,928 | 854 | 120 | 12 | 112 | `defaults`, 8 moves of real VMs | none |
| 18208 | hybrid | 269 | 9,308 | 871 | 100 | 16 | 102 | `defaults`; two controllers and four agents ran 0.3 | none |
| 18209 | postcopy | 274 | 8,823 | 853 | 144 | 23 | 97 | `defaults` | none |
| 18215 | postcopy | 266 | 8,775 | 798 | 107 | 23 | 102 | 20 moves of real VMs | none |
| 18217 | hybrid | 262 | 6,095 | 558 | 84 | 0 | 64 | `defaults`, 4 lost stores, `old_store`, `wrong_cell`, `crowd` | none |
| 18218 | postcopy | 208 | 6,594 | 634 | 96 | 0 | 72 | `defaults`; each controller and agent changed between 0.3 and 0.4 whenever it was started | none |
