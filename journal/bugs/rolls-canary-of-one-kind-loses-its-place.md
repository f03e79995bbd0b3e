# rolls-canary-of-one-kind-loses-its-place: a second canary was patched if the hosts had kinds of hardware

**Fixed.** Found by an independent check of recorded histories, by a model.

**How it showed.** A cell gave up on a guest of one kind, and the next cell patched the other kind 5 s into its canary's soak. And after an election, a cancelled roll's silent canary kept its place only if it had no `hardware` label.

**Cause.** A cell told only the state of its slowest kind. A host's kind was read from its report, which a new leader lacks.

**Fix.** A cell says for each kind whether it has an unproven host. The kind comes from the stored labels.

**Cost.** None.

**Test.** `cell_that_gives_up_frees_its_canarys_place` and `unheard_canary_loses_its_hardware`.
