# job-gives-up-in-a-paused-rolls-patch: the unmovable command ran for a guest whose room was about to return

**Fixed.** Found by an independent check of what clients are told, by a model.

**How it showed.** An evacuation's only room was a host in mid-patch, whose roll had been paused. The command may delete its guest.

**Cause.** A job waited only for the hosts of a running roll.

**Fix.** It also waits for a patch that has begun, whatever its roll's state, until that patch's deadline.

**Test.** `job_gives_up_on_room_in_a_paused_rolls_patch`.

**Cost.** A job that has no other room fails later.
