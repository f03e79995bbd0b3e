# keys-bad-certificate-blocks-a-revocation: a fault in a controller's `tls-dir` kept a revocation from being read

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** A controller's `issuer-cert.pem` was missing. A host's key was revoked, and the controller reloaded. `ferry status` named only the certificate, and the revoked host stayed in service and was sent a guest.

**Cause.** The list of revoked keys and the files of `tls-dir` were one load, which took all of them or none.

**Fix.** They are two loads, the list first, and each keeps its last good version if it fails. So a typing error in the list no longer holds up a new `ca.pem` either. The files of `tls-dir` are still offered to hosts only together, since they must fit one another.

**Test.** `bad_certificate_blocks_a_revocation` failed in the one run without the fix, and passed 5 runs of 5 with it.

**Cost.** None.

**Review.** A tester read it, and found no gap: a later load of the certificates keeps the last good list.
