# Resuming after a certificate has expired

*2027-01-04*

**The problem.** Each resume is a new TLS handshake, and OpenSSL checks the peer's dates against the wall clock.
A certificate that expired in mid-move, or a clock that stepped back two days, therefore turned a 2 s cut into a
guest frozen until somebody noticed. The architecture page said that no promise depends on a clock. It was found
from outside: none of our generators touched the wall clock.

| option | why not, or why |
| --- | --- |
| Ignore dates on lanes | An expired key could then begin new moves, which is weaker. |
| Resume with TLS session tickets or a pre-shared key | The secret must outlive either agent, so it would sit in the control block, which the guest can read. OpenSSL's tickets also expire by the wall clock. |
| Pin the peer's certificate at the first lane | A host that renews in mid-move has a new certificate, and if a clock then steps, that one is neither pinned nor in date. |
| **Record the last date on which the peer was in date** | Chosen. It is one number in the record, and it accepts just the certificates that the migration would have accepted on that date. |

These were argued, not built: the choice turns on what each accepts, not on a measurement.

**A trap.** The first draft moved the date whenever a hello came with a certificate in date. Any third host
that knew the migration's id could then have moved it past the real peer's expiry, and frozen the guest. The
date moves only after the name and the ticket have been checked.

The tests are in `tests/integration/test_certificates.py`: either side's certificate expires and both agents then crash, and
either side's clock steps two days back or 1,000 forward.
