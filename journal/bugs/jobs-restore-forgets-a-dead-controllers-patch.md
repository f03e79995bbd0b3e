# jobs-restore-forgets-a-dead-controllers-patch: a host could be uncordoned in mid-patch after a restore, while the patch's controller was down

**Fixed.** Found by an independent check of restores, by a model.

**How it showed.** The store went back and the other controllers restarted. An uncordon was accepted, and the patch's reboot killed a new guest (P66, P67).

**Cause.** Only the store and the controllers' memories knew of the lock.

**Fix.** A host learns which controller may patch it before it says that it is safe, and keeps that on its disk. A leader whose store knows nothing of that turn writes the lock again. An uncordon that came before the host was heard waits for the lock.

A first attempt went by the host's phase in the old record, and so missed a retry's run. An independent check, by a model, showed that. It now goes by a date that only rises.

**Test.** `old_disks_with_a_failed_host_forget_its_second_patch`, `old_store_forgets_a_running_patch owner_down`, and `Forgotten.ARunOfThePatchCommandHoldsUpAnUncordon`.

**Cost.** Two more writes on each host in each roll. If that controller never returns, the host stays locked for `--patch-time-limit-s`.
