"""A destination's agent restarts with no controller, and its split guest stands still, though the path that it had works.

Breaks P8, P11 and P156 ("with no controller and after its agent's crash"), and Q14.

    (default)  the move went through a forwarder that the leader named later, since the first three were cut off
    address    its source's address had changed, and the move had resumed at the new one

`control` leaves the restart out.
Cause: Destination::on_route tells only the PathFinder. The record keeps the first order's addresses and forwarders.
"""

import sys
import time

from admitted_rig import CONTROL, HeldFleet, crash_agent, record_of
from fleet import main, until, within


def check():
    fleet = HeldFleet(["half"], racks=2, hosts_per_rack=3, forwarding=True)
    fleet.start()
    fleet.boot("vm", "r0h0", 32, pattern="uniform", accesses_per_s=20)
    fleet.move("vm", "r1h0", mode="postcopy")
    fleet.feed.wait("started")
    source, destination = fleet.hosts["r0h0"], fleet.hosts["r1h0"]
    move = lambda: destination.ask()["migrations"][0]
    if "address" in sys.argv:
        source.flags["listen"] = f"{source.place.address}:7555"
        changed = crash_agent(fleet, "r0h0")
    else:
        for forwarder in move()["spec"]["forwarders"]:
            fleet.fault("cut", ("r0h0", forwarder["host"]))
        fleet.fault("cut", ("r0h0", "r1h0"))
        until(lambda: move()["forwarder"], "the fourth host", 60)
        changed = time.time()
    fleet.feed.wait("flowing", since=changed)

    fleet.fault("crash", "c0")
    if not CONTROL:
        crash_agent(fleet, "r1h0")
    fleet.release()
    if within(20, lambda: fleet.feed.find("finished")):
        return None
    ((since, _),) = record_of(fleet, "r1h0", "vm").blocked
    return f"a split guest has waited {time.time() - since:.0f} s for a page: {move()['obstacle']}"


main(check)
