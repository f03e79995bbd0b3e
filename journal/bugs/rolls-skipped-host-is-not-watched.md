# rolls-skipped-host-is-not-watched: a roll fed guests to a skipped host that had its bad patch, and never halted

**Fixed.** Found by an independent check of recorded runs, by a model (P69, P84).

**How it showed.** A patch command failed after it had installed the level. The host was skipped and uncordoned. Its firmware then killed 5 of 16 guests, while the roll patched five more hosts.

**Cause.** The health rule went by a host's phase. It examined those that were done, and those of other rolls, and took a loss on a failed host for old news. A failed host that an operator had opened was in neither group.

**Fix.** Such a host is judged as one that has the patch from another roll: its symptoms hold the roll. A loss on it fails it anew, which closes it and takes back the skip. Its silence counts only once it has been heard since it was skipped, because skipping is how an operator gets past a silent host.

**Also considered.** To put it on trial again would have the roll call it patched, though it never passed its check. It would also count the reboot of its repair as a harm. To refuse the uncordon would take room from a roll that may need it.

**Test.** `skipped_host_is_fed_but_not_watched`, and `jobs/reopened_test.cc`.
