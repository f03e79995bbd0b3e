# repeat-misses-its-host: the repeat of an uncordon lifts a later cordon, if its host has changed its cell

**Open.** Found by an independent check of the fix for repeated changes of guests, by a model.

**How it shows.** A host is uncordoned with a key, given to another cell, and cordoned there. The repeat of the first request gets 200, and puts the host in service.

**Cause.** Only the old cell has the receipt. `find_subject` in `api/subjects.cc` asks every cell for it only if the subject is a guest.

**Fix.** None has been tried.

**Test.** `repeated_uncordon_opens_a_host_in_its_new_cell` is expected to fail.
