"""A webhook's receiver hangs, which is a concern. A reload of the controller announces it as cleared, and restarts its grace.

Nothing has been delivered. Breaks P89.
`crash`: the controller that posts crashes instead, and the next has yet to try.
With `control` there is no reload.
"""

import os
import socket
import sys
import time

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, events, must_ferry, reload

from tests.lab import sandbox, system

CRASH = "crash" in sys.argv


def check():
    fleet = Fleet(racks=1, controllers=3 if CRASH else 1)
    with system.inside("r0h1"):
        deaf = socket.create_server((fleet.hosts["r0h1"].place.address, 8080))
    (file := sandbox.ROOT / "webhooks").write_text(
        f"pager http://{deaf.getsockname()[0]}:8080/ whsec_{'A' * 32}\n"
    )
    for controller in fleet.controllers.values():
        controller.flags["webhooks"] = file
    os.environ["no_proxy"] = "*"
    fleet.start()
    started = time.time()
    must_ferry(fleet, "host cordon r0h0")
    is_of_it = lambda event: event.get("concern", {}).get("kind") == "webhook_failing"
    told = lambda: [event["state"] for event in events(fleet) if is_of_it(event)]
    until(told, "the concern", 30)
    time.sleep(max(0, started + 16 - time.time()))  # a new controller clears none for 15 s
    if not CONTROL:
        fleet.controllers["c0"].crash() if CRASH else reload(fleet)
    if within(8, lambda: "cleared" in told()):
        return "the webhook has never answered, but its concern was announced as cleared"


main(check)
