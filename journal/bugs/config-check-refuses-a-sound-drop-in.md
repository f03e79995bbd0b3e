# config-check-refuses-a-sound-drop-in: `ferry-check-config` refused a sound file for a drop-in that it could not expand

**Fixed.** Found by an independent check of [an earlier fix](config-check-overlooks-a-drop-in.md), by a model.

**How it showed.** Credentials, wildcards, specifiers and a relative `--config` each blocked the package's upgrade. A variable of 60 kB crashed the check.

**Cause.** It took what it could not expand for a mistake, and matched whole lines with a recursive regular expression.

**Fix.** A file that is sound by itself passes. The drop-ins are read only for one that is not. Only a line's key is matched.

**Test.** `check_refuses_a_sound_drop_in`.

**Cost.** A wrong flag in a drop-in is not found if the file is sound, as in 0.4.
