# plan-forecasts-a-mode-that-a-vm-cannot-get: forecasts ignored what each VM could do

**Fixed.** Found by a trial of Ferry as its user would run it, by a model.

**How it showed.** `ferry plan` forecast a hybrid move's stall for an enrolled VM that then moved by post-copy. So did a dry run, also for a VM whose CPU has `vmx`, or whose host is not qualified.
The other way round, `ferry plan` gave post-copy to every VM under KVM, even on a qualified host.

**Cause.** The leader chooses a mode from each guest's condition, which neither the inventory nor a dry run's moves had. The forecast's hosts reported none, and that reads as a process too old to say whether its CPU has `vmx`.

**Fix.** A guest that decides for itself has `no_hybrid` in the API, and so in the inventory. The forecast's hosts report it to the real leader, until the guest has moved. Each move of a dry run has `why_not_hybrid`.

**Limit.** The forecast does not know whether an enrolled VM's CPU has `vmx`, which matters only for a second move in the same roll.

**Test.** `plan_forecasts_a_mode_that_a_vm_cannot_get`, `Forecast.GivesEachRealVmTheModeThatItWillGet`, and `figures_test.cc`.
