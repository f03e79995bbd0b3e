"""The first controller has an older file of webhooks, whose filter is narrower. No concern says so.

It moves the shared cursor past events that the other two would post, so the pager never hears of a lost guest. Breaks P91 and P39.
With `control` all have the new file.
"""

import os
import signal

from fleet import Fleet, main, until
from promise_scenes import CONTROL, Endpoint, must_ferry

from tests.lab import sandbox


def check():
    fleet = Fleet(racks=1, controllers=3)
    pager = Endpoint(fleet, "r0h1")
    line = (sandbox.ROOT / "webhooks").read_text().strip()
    for name, controller in fleet.controllers.items():
        wanted = "job" if name == "c0" and not CONTROL else "job concern:critical"
        (file := sandbox.ROOT / f"webhooks-{name}").write_text(f"{line} {wanted}\n")
        controller.flags["webhooks"] = file
    fleet.start()
    fleet.boot("db", "r0h0")
    os.kill(fleet.hosts["r0h0"].guests()[0][2], signal.SIGKILL)
    until(lambda: fleet.get("events?kind=concern&state=critical")["items"], "the event", 30)
    fleet.boot("web", "r0h0")
    must_ferry(fleet, "migrate web")
    until(lambda: pager.has(kind="job", state="completed"), "a later event", 45)
    kinds = [concern["kind"] for concern in fleet.get("status")["concerns"]]
    if not pager.has(kind="concern") and "files_differ" not in kinds:
        return f"the pager got later events but not the loss, and the only concerns are {kinds}"


main(check)
