# cli-empty-flag: an empty flag lifted a restriction

**Fixed.** Found by an independent check of the command, by a model.

**How it shows.** `--to ''` sent a guest anywhere, `--patch-level ''` patched hosts again, and `--key ''` started a second job.

**Cause.** Each flag had to ask for the check, and most did not.

**Fix.** The parser refuses an empty value of any flag or argument, and the single checks are gone.

**Tests.** `empty_flag_lifts_a_restriction`, in five forms.

**What an independent attempt to break the fix found.** The parser reads `--flag=` as `--flag`, and takes the next word, so `--patch-level= --dry-run` started a real roll. Such a word is now refused, and so is a value that is a flag. `empty_flag_swallows_dry_run` shows it.

**Cost.** None.
