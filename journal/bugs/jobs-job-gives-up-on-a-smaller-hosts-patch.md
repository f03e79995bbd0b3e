# job-gives-up-on-a-smaller-hosts-patch: the unmovable command runs for a guest whose room is about to return

**Fixed.** Found by an independent check of the fix that has a job wait only for room that can help, by a model.

**How it shows.** A large guest fits once a small one has stepped aside to a small host, which a running roll is patching. The evacuation runs the unmovable command, which may delete its guest, or fails. The guest moves once the patch is over.

**Cause.** `could_help` in `jobs/patience.cc` leaves out every host that is smaller than the waiting guests, though others can step aside to it.

**Fix.** A host's size is no longer asked.

**Test.** `job_gives_up_on_a_smaller_hosts_patch`, in two forms.
