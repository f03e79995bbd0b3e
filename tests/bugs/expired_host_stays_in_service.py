"""A host whose certificate expires keeps its open link, and is shown as in service, though no guest can move to or from it.

Breaks security.md, "A host with an expired certificate can ... reach no controller"; and runbook.md, Certificates are refused.

Scene: the controller has no signing key, and a host's certificate expires. With `control` its agent is then restarted.

Cause: HostKeys::check_session (controller/services/host_keys.cc) looks again only at the revoked keys. Only admit() looks at the dates.
"""

from admitted_rig import *
from tests.integration.rigs.certificates import issue_certificate


def check():
    fleet = Fleet(racks=1)
    (credentials.tls_dir("controllers", "c0") / "issuer-key.pem").unlink()
    fleet.start()
    expiry = issue_certificate(fleet.hosts["r0h1"], expires_in_s=8)
    fleet.hosts["r0h1"].restart()
    until(lambda: time.time() > expiry + 1, "the expiry", 30)
    if CONTROL:
        fleet.hosts["r0h1"].restart()
    if within(10, lambda: not fleet.get("hosts/r0h1")["reachable"]):
        return None
    return "10 s after its certificate expired, r0h1 is still reachable"


main(check)
