# restart-forgets-a-moves-route: a restarted destination dialled only what its first order had named

**Fixed.** Found by an independent check of moves and agents, by a model.

**How it showed.** A split guest ran through a forwarder that was named later, or at its source's new address. With no controller, it stood still after its agent's restart.

**Cause.** A route was kept only in the agent's memory.

**Fix.** The addresses and forwarders in use are kept in the guest's folder, under the run folder. The control block's format is unchanged.

**Test.** `restart_forgets_a_moves_route` in tests/bugs, in two forms.

**Cost.** One small write to a tmpfs whenever a move's route changes.
