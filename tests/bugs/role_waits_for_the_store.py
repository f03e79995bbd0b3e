"""A controller starts while the store is down. A change that its token's role does not allow gets 503, so the client tries again, and not 403.

Breaks P75. With `control` the controller has been running since before the outage.
Cause: Router::handle refused every change until it had heard the others' lists of tokens, before any role was checked.
"""

import json

from admitted_rig import CONTROL
from fleet import Fleet, credentials, main, until
from libvirt_rig import domain_xml
from two_cells_rig import connect

SECRETS = {"viewer": "v" * 32, "operator": "o" * 32, "admin": "a" * 32}
REQUESTS = [
    ("viewer", "POST", "hosts/r0h0/cordon", None, 403),
    ("operator", "DELETE", "vms/g-000000000000000000", None, 403),
    ("operator", "POST", "vms", {"id": "web", "domain": domain_xml("web", 32, 1)}, 403),
    ("admin", "POST", "hosts/r0h0/cordon", None, 503),
]


def answer(fleet, role, method, path, body):
    try:
        link = connect(fleet, "c0")
        headers = {"Authorization": "Bearer " + SECRETS[role]}
        link.request(method, "/v1/" + path, body and json.dumps(body), headers)
        return link.getresponse().status
    except OSError:
        return None


def check():
    fleet = Fleet(racks=1, hosts_per_rack=1)
    with credentials.TOKENS.open("a") as tokens:
        tokens.writelines(f"{role} a-{role} {secret}\n" for role, secret in SECRETS.items())
    fleet.start()
    fleet.controllers["c0"].stop_store()
    if not CONTROL:
        fleet.controllers["c0"].restart()
    for *request, wanted in REQUESTS:
        status = until(lambda: answer(fleet, *request), "an answer", 60)
        if status != wanted:
            return f"{request[:3]} got {status}, and not {wanted}"


main(check)
