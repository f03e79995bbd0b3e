# libvirt-define-on-a-waiting-copy: a `virsh define` on a waiting copy succeeds, and the VM lacks it after an abort

**Open.** That host keeps the definition as `definitions/*.late-*.xml`.

**Found by.** An independent check of real VMs, by a model.

**Cause.** A define takes no job, so the arrival's job does not hold it back (P170). A pin would refuse it, but libvirt then [drops a transient domain](libvirt-drops-a-domain.md).

**What failed.** [An experiment](../experiments/guards_for_a_waiting_copy.py) tried the first two on real copies.

| option | outcome |
| --- | --- |
| pin the transient copy | The define fails, and libvirt drops the copy from its list. A VM that then arrived could not be managed |
| define the copy from its start, so that it can be pinned | If the VM has leases, an `autostart` and a `desc --config` that wait for the copy are both confirmed when it is aborted, and lost. Today they fail |
| define the copy, and pin it too | In [a second experiment](../experiments/defined_and_pinned.py) the define was refused, and the copy stayed. With leases, the waiting `autostart` was still confirmed at the abort, and lost |
| define the copy, undefine it, and pin it | libvirt spares a domain that was undefined as it ran, and refuses both a define and an `autostart`, as [a third experiment](../experiments/transient_with_a_definition.py) shows. But the undefine needs a job, and timed out behind the arrival's. To end that job for it would let every waiting change in |
| send the definition to the source | Not built. It needs a new path from one agent to the other after their move has ended, and a rule for a source that has been defined anew too |

**Test.** `failed_move_leaves_things_behind lacks` is expected to fail.
