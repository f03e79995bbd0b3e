# cli-waiting-command-dies-in-a-rotation: a command that waited through a rotation of the authority gave up

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it shows.** `ferry roll` exited with 3 after the step `switch`, although its `ca.pem` had the new authority, and the roll completed.

**Cause.** libcurl keeps the file's contents for 24 hours.

**Fix.** It is read for each new connection.

**Tests.** `waiting_command_dies_in_a_rotation`.

**Cost.** None.
