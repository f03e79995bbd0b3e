# controller-leader-without-a-move-command-skips-it: a new leader ignored the commands around moves

**Fixed.** Found by an independent check of clients' records, by a model.

**How it shows.** Only one controller had them. The next leader moved a guest that the command vetoed, and erased an after-move command that was owed.

**Cause.** A leader went by its own flags alone.

**Fix.** A leader that lacks such a command holds its jobs while another controller has it, and keeps what is owed. A dead controller counts if this one saw it alive, since its death is what causes the election. At first every dead one counted, so removing a command held all jobs for a day; an independent attempt to break the fix, by a model, found that. One that it never saw alive now counts for 12 s. Without that, the first case failed in 1 run of 5, probably because the controller died just as the others started.

**Tests.** `leader_without_a_move_command_skips_it`, in two forms, and `dead_controllers_command_holds_a_rescue`.

**Cost.** Jobs wait while these commands are being added to the controllers, or taken from them.
