# B54: a host that missed a step of a rotation was not listed, and its split guest could not resume

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** With signing keys kept offline, `ferry status` showed no host lagging after `switch`. And a move whose source was behind a dead switch for two steps never resumed.
`ferry keys rotate` had since learnt to refuse such a step, but `--force` still stranded the guest.

**Cause.** The warning depended on the controller being able to renew the host. Each new connection of a move needed a certificate of an authority that its host trusted at that moment.

**Fix.** A host is listed if an earlier root of Ferry's signed it and the controller's own certificate is of the newest. A move records its peer's key in its control block. While it has no connection that an authority vouches for,
a handshake passes for that key under that host's name, whoever signed it. Only a move that recorded the key accepts such a connection.
The first draft let the key in for the whole move. `test_a_new_authority_is_loaded_without_dropping_a_migration` rightly refused that, and the fix was narrowed.

**Test.** `rotation_hides_a_lagging_host` and `host_that_missed_a_rotation_strands_its_guest` failed before, the latter also with `RETIRE=1`, which takes all three steps and restarts both agents.
Each passed 5 runs of 5 in post-copy and 4 of 4 in hybrid mode after. They now pass `--force`. `record_test.cc` checks that no other key passes.

**Cost.** As with a revocation, a stolen host key keeps its part in a move that it was already in, if the thief also has the move's ticket. The key takes 68 bytes from the room for a move's description, so the control block's format is unchanged.
A move that an older agent began has no key recorded until its next connection.

**Review.** A second reader found by reading no way to use the recorded key for another move. They noted that a move which has not been handed over also goes on under it; revoking the key aborts such a move.
