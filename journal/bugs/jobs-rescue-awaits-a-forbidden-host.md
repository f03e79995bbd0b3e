# rescue-awaits-a-forbidden-host: an urgent evacuation waits for a roll whose host its guest may not use

**Open.** Found by an independent check of the fix that has a job wait only for room that can help, by a model.

**How it shows.** A guest's policy allows only its own rack, which has no other host. While a roll patches a host of another rack, the guest's rescue does not follow `if_unmovable`.

**Cause.** `could_help` in `jobs/patience.cc` looks at a host's size, but not at the policy's `hosts`.

**Fix.** None has been tried.

**Test.** `rescue_awaits_a_host_that_its_guest_may_not_use` is expected to fail.
