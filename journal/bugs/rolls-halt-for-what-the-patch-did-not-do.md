# rolls-halt-for-what-the-patch-did-not-do: a planned reboot, or the last patch's harm, halted a sound roll

**Fixed.** Found by an independent check of overlapping jobs, by a model.

**How it shows.** A cordoned, empty host that was switched off failed as dead. A guest that the old patch killed halted the roll of its fix.

**Cause.** Any death failed a host at once, and any failure of a patch counted as this roll's.

**Fix.** Such a host is taken as silent, if it was closed after its patch. A first draft excused any closed host, so a cordoned canary that its firmware killed held the roll for five minutes, and `roll_patches_every_host_with_no_soak cordoned` failed. A failure from before a roll with a level is not that roll's.

**Tests.** `planned_reboot_halts_a_roll` and `old_patchs_loss_halts_the_fix`.
