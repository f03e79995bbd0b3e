# hosts-restore-forgets-a-missed-word: a cordon or a label that its host was away for went with the store

**Fixed.** Found by an independent check of restores, by a model.

**How it showed.** A host was cordoned while it was off, and the store was emptied. It then took guests (P45, P46). A host that was only cut off lost its cordon and its guest's labels with any kind of old store (P95).

**Cause.** The store had the only copy. A host that rebooted unseen was closed as a precaution, but only after a backup, since an emptied store has no record of it.

**Fix.** Three other hosts of the cell keep each such word until its host returns. A leader believes two of them, so one stolen key can cordon nobody. A host also remembers its store's id, so the precaution now follows an emptied store too. The controllers' memories would not do, since they may restart with the store.

**Test.** `restore_forgets_what_a_host_missed` in four forms, which all failed before; `restore_forgets_a_confirmed_cordon off emptied`; and forgotten_test.cc.

**Cost.** The copies follow the answer by up to half a second, once the host counts as silent, and need two other hosts that are heard. A host that was down when the store was emptied must be uncordoned.
