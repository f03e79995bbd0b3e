"""While any file in a controller's tls-dir was wrong, a reload left the list of revoked keys unread, and did not say so.

Scene: issuer-cert.pem is missing, as after a partial copy. A host's key is revoked, and the controller reloaded.
Then the reverse: the certificate is back, and the list has a typing error, which must not lift the revocation.
"""

from admitted_rig import *
from stolen_key import reload_controllers, revoke


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    issuer = credentials.tls_dir("controllers", "c0") / "issuer-cert.pem"
    saved = issuer.read_text()
    issuer.unlink()
    revoke(fleet, "r0h1")
    status = lambda: str(fleet.get("status"))
    until(lambda: "issuer-cert.pem" in status(), "the reload to fail", 60)
    if not within(30, lambda: "its key is revoked" in status()):
        return "the reload named only issuer-cert.pem, yet the revoked host was not refused"
    until(lambda: not fleet.get("hosts/r0h1")["reachable"], "the host to be missed", 60)

    issuer.write_text(saved)
    (credentials.FOLDER / "revoked.txt").write_text("a typing error\n")
    reload_controllers(fleet)
    until(lambda: "revoked.txt:1" in status(), "the second reload to fail", 60)
    if within(3, lambda: fleet.get("hosts/r0h1")["reachable"]):
        return "a typing error in the list let the revoked host in again"


main(check)
