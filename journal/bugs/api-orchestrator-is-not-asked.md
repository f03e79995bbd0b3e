# api-orchestrator-is-not-asked: a job moved an orchestrator's VM without its knowledge, and its driver needed an admin's token on every host

**Fixed.** Found by a model that ran Nova 26 on the lab's libvirt.

**How it showed.** After an evacuation, Nova's record kept the old host. Its deletion then erased the disk of a VM that ran on.

**Fix.** A VM with the label `approved_by` moves only with that approval, and a token can be good for one host: see [orchestrators](../orchestrators.md).

**Test.** `orchestrator_is_not_asked`, `jobs/approvals_test.cc`, and `./dev nova`.
