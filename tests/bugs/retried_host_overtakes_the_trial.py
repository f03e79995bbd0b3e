"""A host whose patch command failed in a cancelled roll is flashed by the next roll while another canary has yet to pass. Breaks P70.

With `control` there is no first roll.
Cause: `repatches_one` (jobs/guard.cc) takes an untried mark for a trial under way, so the host asks neither other kinds nor other cells.
"""

import time

from fleet import main, shell_script, until, within
from promise_scenes import CONTROL
from roll_scenes import FORM, PATCH, RolledFleet

from tests.lab import sandbox

WORKS = sandbox.ROOT / "works"


def check():
    command = shell_script("patch2", f"test -e {WORKS} || exit 1\n{PATCH}")
    fleet = RolledFleet(
        flags={"patch-command": command}, **{"racks_per_cell": 1} if FORM == "cells" else {}
    )
    for name, host in [] if FORM == "cells" else fleet.hosts.items():
        host.flags["labels"] = "hardware=" + name[:2]
    fleet.start()
    fleet.boot("a", "r0h1", 4, more={"host_selector": "rack=r0"}, accesses_per_s=20)
    if not CONTROL:
        first = fleet.roll(["r1h0"], soak_s=600)
        assert fleet.outcome(first, 60)["halted"]
        fleet.post(first + "/cancel")
        until(lambda: fleet.get(first)["state"] == "cancelled", "the first roll's end", 60)
        until(lambda: fleet.call("POST", "/v1/hosts/r1h0/uncordon")[0] == 200, "the uncordon", 60)
        time.sleep(2)
    fleet.boot("b", "r1h0", 4, more={"host_selector": "rack=r1"}, accesses_per_s=20)
    WORKS.touch()
    fleet.roll(["r0h0", "r0h1", "r1h0"], soak_s=600, max_hosts_down=1)
    until(lambda: fleet.flashes, "the canary", 60)
    if within(20, lambda: fleet.flashes[1:]):
        return (
            f"{[flash['host'] for flash in fleet.flashes]} have been flashed, and none has soaked"
        )


main(check)
