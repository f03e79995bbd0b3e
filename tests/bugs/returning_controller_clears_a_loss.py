"""The first controller is cut off while a guest is lost. It comes back as that guest's cell has no leader that it can ask.

It takes what it saw before the cut for the present, and tells the pager that the loss has cleared. Its `ferry status` lacks the loss too.
Breaks P89 and P41.
With `control` it comes back to a cell whose leader answers.
"""

import json
import os
import signal
import time

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, Endpoint, keep_from_other_controllers

from tests.lab.plan import scenario


def check():
    fleet = Fleet(racks=1, controllers=3)
    pager = Endpoint(fleet, "r0h1")
    fleet.start()
    fleet.boot("db", "r0h0")
    time.sleep(2)  # each controller looks at the cell once a second
    cut = lambda *pairs: fleet.injector.inject(scenario.Fault(do="cut"), list(pairs))
    cuts = {other: cut(("c0", other)) for other in ("c1", "c2")}

    def status():
        words = f"--controller {fleet.controllers['c1'].place.address} -o json status"
        done = fleet.ferry(words)
        return json.loads(done.text) if done.returncode == 0 else {"controllers": []}

    until(lambda: status()["controllers"] == ["c1", "c2"], "c0 to be missed", 60)
    os.kill(fleet.hosts["r0h0"].guests()[0][2], signal.SIGKILL)

    def pages():
        of_loss = lambda event: event.get("concern", {}).get("kind") == "guest_lost"
        return list(
            {event["id"]: event["state"] for event in pager.taken if of_loss(event)}.values()
        )

    until(pages, "the page", 60)
    if not CONTROL:
        keep_from_other_controllers("c0")
    for one in cuts.values():
        one.end()
    until(lambda: "c0" in status()["controllers"], "c0 to be back", 60)
    within(10, lambda: "cleared" in pages())
    assert fleet.get("vms/db")["state"] == "lost"
    if "cleared" in pages():
        return f"db is still lost, but the pager was told: {', '.join(pages())}"


main(check)
