# cells-dropped-move-has-no-after-command: a restored move was dropped with no after-move command

**Fixed.** Found by an independent check of the control plane, by a model.

**How it showed.** The backup had a move whose destination had since been given to another cell.

**Cause.** Its record was erased before the leader, which runs those commands, had loaded it. A host that returned from another cell had the same erasure.

**Fix.** Both go through one function, which stores a note that the command is owed. The leader runs it with the state `unknown`.

**Test.** `restored_move_gets_no_after_move_command` in tests/bugs, in both forms.

**Cost.** None.
