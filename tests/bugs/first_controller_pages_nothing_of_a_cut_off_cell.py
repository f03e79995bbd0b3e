"""The first controller reaches the store but not a cell's leader, so nobody pages that cell's lost guest.

Breaks P89. With `control` nothing is cut.
"""

import os
import signal

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, Endpoint, keep_from_other_controllers, must_ferry


def check():
    fleet = Fleet(racks=1, controllers=3)
    pager = Endpoint(fleet, "r0h1")
    fleet.start()
    fleet.boot("db", "r0h0")
    leader = lambda: (fleet.get("status")["cells"] or [{}])[0].get("leader")
    if leader() == "c0":
        start_again = fleet.controllers["c0"].crash()
        until(lambda: leader() in ("c1", "c2"), "another leader", 30)
        start_again()
        until(lambda: "c0" in fleet.get("status")["controllers"], "c0's return", 30)
    name = until(leader, "a leader", 30)
    if not CONTROL:
        keep_from_other_controllers("c0")
    os.kill(fleet.hosts["r0h0"].guests()[0][2], signal.SIGKILL)
    of_loss = lambda event: event.get("concern", {}).get("kind") == "guest_lost"
    pages = lambda: [event["state"] for event in pager.taken if of_loss(event)]
    if not within(30, pages):
        return "db has been lost for 30 s, and the pager has not heard of it"
    if within(3, lambda: "cleared" in pages()):
        return "db is still lost, but that was announced as cleared"
    must_ferry(fleet, f"--controller {fleet.controllers[name].place.address} vm delete db --yes")
    if not within(30, lambda: "cleared" in pages()):
        return "db was deleted, and the pager has not heard that its loss has cleared"


main(check)
