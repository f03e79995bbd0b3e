# keys-killed-rotation: a rotation that was killed went on only with `--force`

**Fixed.** Found by an independent check of upgrades and keys, by a model.

**How it shows.** After a kill between the two renames of `switch`, or within the removal of `retire`, each further run failed.

**Cause.** The check for members that would be locked out opened the authorities before the step could finish what it had begun.

**Fix.** Opening the authorities finishes a half-made switch. `retire` renames the old authority before it removes it.

**Tests.** `killed_rotation_goes_on_only_by_force`, in two forms.

**Cost.** None.
