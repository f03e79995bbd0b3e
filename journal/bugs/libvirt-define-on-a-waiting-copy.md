# libvirt-define-on-a-waiting-copy: a `virsh define` on a waiting copy succeeds, and the VM lacks it after an abort

**Open.** That host keeps the definition as `definitions/*.late-*.xml`.

**Found by.** An independent check of real VMs, by a model.

**Cause.** A define takes no job, so the arrival's job does not hold it back (P170). A pin would refuse it, but libvirt then [drops a transient domain](libvirt-drops-a-domain.md).
The copy could be defined from its start, with its file set aside as on a source. That was not built.

**Test.** `failed_move_leaves_things_behind lacks` is expected to fail.
