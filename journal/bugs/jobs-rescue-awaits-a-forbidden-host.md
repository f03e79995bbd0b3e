# rescue-awaits-a-forbidden-host: an urgent evacuation waited for a roll whose host its guest may not use

**Fixed.** Found by an independent check of the fix that has a job wait only for room that can help, by a model.

**How it showed.** A guest's policy allowed only its own rack, which had no other host. While a roll patched a host of another rack, the guest's rescue did not follow `if_unmovable`.

**Cause.** `could_help` in `jobs/patience.cc` took any closed host for room, whatever the guest's policy, selectors, budget or CPU allowed.

**Fix.** A job waits for a roll's host only if placement's own rules let one of its guests go there, or let a guest go there from a host that one of them may use. What is unknown of a host that is away counts in its favour. So does a hypervisor that is about to get the patch of the guest's own host.

**Cost.** A job does not wait for a patch that would give a host a label or more memory.

**Test.** `rescue_awaits_a_host_that_its_guest_may_not_use`, `OtherJobs.AJobWaitsForNoRollWhoseHostItsGuestMayNotUse` and `OtherJobs.AJobWaitsForARollsHostOnlyIfAnotherGuestMayStepAsideToIt`.
