# config-check-passes-a-bad-file: `ferry-check-config` passed files that stop a program

**Fixed.** Found by an independent check of upgrades and keys, by a model.

**How it shows.** The package went on with an agent's label that had a space, or a store member that was named by `localhost`. The restarted service then exited.

**Cause.** Those checks came after the parsers, and only the parsers were run.

**Fix.** They are in the parsers. So is a member's own place in the store's list. The check also loads each program's keys, by the code that the program uses.

**Tests.** `upgrade_check_passes_a_file_that_stops_a_program`, in two forms, and `test_an_upgrade_replaces_nothing_that_could_not_start_again`, whose machine now has real keys.

**What an independent attempt to break the fix found.** It passed a bad signing key, and two listeners at one port. It now loads that key, and the parsers compare the addresses. `check_passes_a_bad_signing_key` shows it.

**Cost.** None.
