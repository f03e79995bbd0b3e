# deploy-check-host-fails-a-sound-host: the example `check-host` failed a sound host

**Fixed.**

**Found by.** An independent check of the store and the examples, by a model.

**Cause.** It took a broken connection for the host's answer, and its pattern `BUG:` matched `DEBUG:`.

**Fix.** It tries again after ssh's 255, and the pattern begins at a word.

**Test.** `shipped_health_command_fails_a_sound_host` failed before the fix.

**Cost.** An operator who has copied the example must copy it again.
