# hosts-restore-shows-a-lifted-reason: after a restore, a cordoned host was shown with the reason of an earlier cordon

**Fixed.** Found by an independent check of the API, by a model.

**How it showed.** The backup had a cordon for "cabling". That was lifted, and the host cordoned for "bad memory". After the restore its reason was "cabling", which invited an uncordon (P45).

**Cause.** A host keeps the date of its latest closing, and not the reason. A cordon that the backup had was left as it was.

**Fix.** If the host's date is the later one, the reason goes on to say that the store has lost a later order. The lost reason itself does not come back.

**Test.** `restore_shows_a_lifted_cordons_reason`.

**Cost.** None.
