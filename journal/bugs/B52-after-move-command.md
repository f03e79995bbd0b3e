# B52: a controller's restart dropped after-move commands, or let one overtake its before-move command

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** Guests that a before-move command had taken out of service stayed out.

**Cause.** The commands that were owed, and their order, were only in one controller's memory, though a run outlives its controller.

**Fix.** That a command is owed is stored with the end of its move, and erased when the run has ended, before the guest's next command may start. Each run holds its guest's lock, of the kind that patch commands have (`cells/move_commands.cc`). A move that is dropped from the list with no known end, as after a restore, owes the command too, with the state `unknown`. It doesn't if its guest has another move under way, whose own end will run it, or if it was a liar's invention.

**Test.** Before the fix `after_move_command_is_never_run` lost 12 of 44 commands, and `after_move_command_overtakes_the_before_move_command` ended with the guest out of service. `dropped_move_gets_no_after_move_command` got no command.

**Cost.** An after-move command that was running when its leader went is run again, so it must be safe to repeat. Each run takes a few more writes. If a controller stays down, the guests whose commands it was running wait 70 s for their next. Each controller reads the locks twice a second.

**Review.** A second reader found that a move could leave a short history before its command was noted, which takes over 100 ends in one write, and that namesakes in two cells shared one waiter for their lock. Both are mended, and their tests are `Confirmed.AMoveIsKeptUntilItsEndIsStored` and `namesakes_share_their_move_commands_lock`. The second showed that its mend was incomplete: the queue of runs still went by the name alone, so a run could use up its lock's time there. It now goes by the cell too. A tester ran the cases of a dropped move and of a namesake again, and they held.
