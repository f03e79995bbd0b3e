"""A webhook's list of events is written with a comma (default), or with `case` in capitals, or with `plural` as `concerns`.

ferry-check-config and the controller accept the file. A guest is lost, and nobody is paged. Breaks Q41, and controller.md, Webhooks.
Cause: add_webhook (controller/services/files.cc:97) keeps any word, and wants() compares it exactly.
With `control` the list is right.
"""

import subprocess
import sys

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, Endpoint, events

from tests.lab import sandbox, system

FORMS = {
    "comma": "concern:critical, concern:cleared",
    "case": "concern:CRITICAL",
    "plural": "concerns",
}


def check():
    wanted = "concern:critical" if CONTROL else FORMS[(sys.argv[1:] or ["comma"])[0]]
    fleet = Fleet(racks=1, hosts_per_rack=2)
    pager, controller = Endpoint(fleet, "r0h1"), fleet.controllers["c0"]
    file = controller.flags["webhooks"]
    file.write_text(f"{file.read_text().strip()} {wanted}\n")
    (folder := sandbox.ROOT / "etc").mkdir()
    keys = ("tls-dir", "tokens", "hosts-file", "store", "listen", "webhooks")
    (folder / "controller.toml").write_text(
        "".join(f'{key} = "{controller.flags[key]}"\n' for key in keys)
    )
    checked = subprocess.run(
        [system.program("ferry-check-config"), folder], capture_output=True, text=True
    )
    if checked.returncode != 0:
        assert str(file) in checked.stderr and not CONTROL, checked.stderr
        return None
    fleet.start()
    fleet.boot("db", "r0h0")
    fleet.hosts["r0h0"].kill_guest("db")
    until(
        lambda: any(event["state"] == "critical" for event in events(fleet)),
        "a critical concern",
        60,
    )
    if not within(15, lambda: pager.has(kind="concern", state="critical")):
        kinds = [concern["kind"] for concern in fleet.get("status")["concerns"]]
        return f"ferry-check-config accepts '{wanted}', and a lost guest paged nobody; the concerns are only {kinds}"


main(check)
