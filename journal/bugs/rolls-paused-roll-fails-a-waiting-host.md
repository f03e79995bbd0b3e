# rolls-paused-roll-fails-a-waiting-host: a pause used up a host's patch deadline

**Fixed.** Found by an independent attempt to break earlier fixes, by a model.

**How it shows.** A roll with no command was paused for longer than its deadline. A host that waited was failed as soon as its agent restarted.

**Cause.** The host was excused only while it was connected, and its clock ran on.

**Fix.** Its clock starts again for as long as it waits for its job.

**Tests.** `paused_roll_fails_a_waiting_host`, in two forms.
