"""The key of a host that is not in the hosts file invents 255 cells, which stay for good and take the fleet's ceiling.

Without a hosts file any host's key will do. A hello is enough to make a cell. The ceiling on moves is shared equally
among cells, so with the default of 2,000 a real cell is left with 7 moves at a time. Neither a revocation nor a restart removes them.

Breaks: security.md:11; controller.md "The hosts file" (an unlisted host is merely given no guests).
Cause: fleet_port.cc:87 checks the cell of listed hosts only; cell_worker.cc:22; nothing ever erases a leader's key.
CELLS=0 is the control.
"""

from stolen_key import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2, host_link_mbit=20, flags={"max-in-flight": 256})
    credentials.certify_hosts(["retired"])
    fleet.start()
    for number in range(4):
        fleet.boot(f"vm{number}", "r0h0")
    controller, keys = fleet.controllers["c0"], copy_keys("hosts", "retired")
    for number in range(int(os.environ.get("CELLS", 255))):
        link = Link(controller, keys)
        link.send(
            message(
                "ToController", hello={"version": LINK_VERSION, "cell": f"false{number}"}
            ).SerializeToString()
        )
        until(lambda: link.received or not link.open, "an answer")
        link.close()
        time.sleep(0.03)
    time.sleep(5)
    revoke(fleet, "retired")
    controller.restart()

    fleet.post("jobs", kind="evacuate", hosts=["r0h0"], fill=True)
    at_once = lambda: len(fleet.get("migrations?active=true&cell=cell0")["items"])
    if not within(15, lambda: at_once() == 4):
        cells = len(fleet.get("status")["cells"])
        return f"after a revocation and a restart the fleet has {cells} cells, and under a ceiling of 256 it moves {at_once()} of 4 guests at once"
    if cells := [cell["id"] for cell in fleet.get("status")["cells"] if cell["id"] != "cell0"]:
        return f"{len(cells)} cells exist that no hosts file has"


main(check)
