# rolls-first-patch-outlasts-the-window: a roll began its first patch just before its window closed

**Fixed.** Found by an independent check of the documents' caveats, by a model.

**How it showed.** With 3 s of its window left, a roll began a patch of 15 s.

**Cause.** The roll went by its longest patch so far, which is 0 at first.

**Fix.** Until a patch has been timed, it is taken to need the whole patch deadline. A roll whose window is shorter than that is refused, so that it does not stand idle all night. An independent check, by a model, showed two rolls that still did (`accepted_roll_begins_no_patch`). So notices now count against the window, and a roll that 0.4 accepted keeps the old rule.

**Cost.** A roll with a window of under an hour must now give a shorter `--patch-deadline-s`.

**Test.** `first_patch_outlasts_the_window`, and `Evidence.AFirstPatchIsTakenToNeedItsWholeDeadline`.
