# status-forgotten-shutdown: a VM that had shut down is called lost once the store has gone back

**Fixed.** 0.3 has it too.

**How it shows.** A VM shuts down. Then the store's disks go back to a time when it ran, or such a backup is restored and the leader changes before every host has been heard. The VM is shown as `lost`.

**Cause.** Its host remembers the shutdown, and tells each new leader. A leader listened only if the VM's record was marked as a backup's, and in those two cases it is not.

**Fix.** A leader that has not seen the VM run always believes its own host about a shutdown. After a forgotten move or start, the record names another host. So a host also remembers the id of the move that brought the VM, and the digest of its request. Either shows that a leader had sent it there. An agent of 0.3 remembers neither. The VM may have been started again since, so it is `lost` if any host tells of the death of a later generation.

**Tests.** `RealVms.AShutdownThatTheStoreHasForgottenIsNoLoss`, `ForgottenMove` and `ForgottenStart`.
