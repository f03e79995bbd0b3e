# controller-after-move-command-is-overtaken: a guest's later moves overtook its after-move command

**Fixed.** Found by an independent check of clients' records, by a model.

**How it shows.** With no before-move command, a late run was told `completed` while the guest was back on that move's source.

**Cause.** Only a before-move command made a move wait in its guest's queue.

**Fix.** A move waits until that queue is empty.

**Tests.** `after_move_command_is_overtaken_by_later_moves`.

**Cost.** With an after-move command, each move is released one step of the planner later.
