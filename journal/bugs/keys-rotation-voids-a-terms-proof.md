# keys-rotation-voids-a-terms-proof: after a rotation and a restore, a cell's only host that had not rebooted was locked out

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** The host was refused for claiming a later leader, and was shown as silent (P17, P21, P49).

**Cause.** A term was signed once, and could outlast the authority that had signed it.

**Fix.** A leader signs its term again when its certificate changes, and its hosts take the new proof.

**Test.** `rotation_and_restore_lock_a_host_out`.

**Cost.** A proof is sent once on each connection. An agent of 0.4.0 keeps its old one.
