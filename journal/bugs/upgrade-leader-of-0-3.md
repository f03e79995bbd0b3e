# upgrade-leader-of-0-3: a leader of 0.3 could not move an enrolled VM, and a job's failure went unannounced

**Fixed.** Found by an independent check of upgrades, by a model.

**How it showed.** An evacuation ordered only hybrid moves of a VM that can't make one. A job that ended under 0.3 never got `job:failed`, even after the upgrade (P99).

**Cause.** 0.3 reads no guest's `foreign_ram`, and notes the end of a whole job without an event.

**Fix.** A host that gets such an order tells that leader that it can make no hybrid move, for as long as it has the VM. A job's record says that its end is owed, so the next upgraded leader announces it.

**Test.** `leader_of_0_3_cannot_move_an_enrolled_vm` and `failed_job_is_announced_as_completed`.

**Cost.** Under 0.3 one move is aborted, and that host's other VMs move by post-copy meanwhile. 0.3 itself still announces its own part's end as the job's.
