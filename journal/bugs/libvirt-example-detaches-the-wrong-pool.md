# libvirt-example-detaches-the-wrong-pool: after a restore, `attach-volumes` stopped the pool where the VM ran

**Fixed.** Found by an independent check of real VMs, by a model.

**Cause.** A restore repeats an after-move command, and the example did not look whether the VM had come back since.

**Fix.** It detaches only from a host that has no active domain of that name. It waits up to 10 s for that, since libvirt takes a moment to forget the copy that a move has ended. A host that does not answer fails the command.

**Test.** `example_detaches_the_wrong_pool`.
