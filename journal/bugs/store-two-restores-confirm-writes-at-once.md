# two-restores-confirm-writes-at-once: two members that were both restored confirmed writes in two stores

**Fixed.**

**Found by.** An independent check of the store, by a model.

**How it showed.** It was a lead, which a script then showed in 3 runs of 3. The restore was run on two machines, and they started together. One or two confirmed writes were lost when one store gave way.

**Cause.** A recovered member started alone unless another store already worked, and the other's etcd was still starting.

**Fix.** Such a member says that it is founding before it asks the others, so at least one of two sees the other. The earlier store gives way unless it has started. The later waits, and stays out if the other then works.

**Test.** `two_restores_confirm_writes_at_once`.

**Cost.** The members' status has one more field.
