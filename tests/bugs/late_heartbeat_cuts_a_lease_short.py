"""A heartbeat of a controller's earlier run reaches the store late. Another controller takes its cell at once, so two leases overlap.

Scene: c1 stops, starts again, and leads. It is then cut off from the store, and the last heartbeat of its first run is written again, as if
the network had held it up. Once c0 answers as the leader, c1 must not. With `crash` the first run is killed.

Cause: `Roster::cells_to_claim` (controller/election/roster.cc) took a heartbeat of any other run for proof that the leader's run had ended.
"""

import base64
import contextlib

from admitted_rig import *
from tests.lab.plan.topology import STORE_PORT

KEY = base64.b64encode(b"ferry/election/controllers/c1").decode()


def ask(controller, path):
    tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
    link = http.client.HTTPSConnection(controller.place.address, API_PORT, timeout=30, context=tls)
    token = credentials.ADMIN_TOKEN.read_text().strip()
    with contextlib.suppress(OSError, http.client.HTTPException):
        link.request("GET", "/v1/" + path, headers={"Authorization": "Bearer " + token})
        response = link.getresponse()
        return json.loads(response.read()) if response.status == 200 else None


def leader_at(controller):
    cells = (ask(controller, "status") or {}).get("cells", [])
    return cells[0].get("leader") if cells else None


def check():
    fleet = Fleet(racks=1, controllers=3)
    fleet.start()
    c0, c1, c2 = fleet.controllers.values()
    until(lambda: c1.store_status() == "whole", "the store", 60)
    start_c0 = c0.crash()
    c2.crash()
    until(lambda: fleet.leader() == "c1", "c1 to lead", 60)
    if "crash" not in sys.argv:
        c1.process.terminate()
        c1.process.wait(60)
    start_c1 = c1.crash()
    last = until(lambda: fleet.etcd("kv/range", key=KEY).get("kvs"), "its heartbeat", 60)[0]
    start_c1()
    until(lambda: fleet.leader() == "c1", "c1 to lead again", 60)
    start_c0()
    until(lambda: ask(c0, "hosts/r0h0"), "c0", 60)

    rule = f"add table ip cut; add chain ip cut out {{ type filter hook output priority 0; }}; add rule ip cut out tcp dport {STORE_PORT} drop"
    with c1.on_its_network():
        system.run("nft", rule)
    was_leader = leader_at(c0) == "c1"  # else c1 may rightly pass a question on to c0
    until(lambda: "header" in fleet.etcd("kv/put", key=KEY, value=last["value"]), "the write", 60)
    until(lambda: leader_at(c0) == "c0", "c0 to lead", 60)
    if was_leader and ask(c1, "hosts/r0h0"):
        return "c0 led the cell, and c1 then still answered as its leader"


main(check)
