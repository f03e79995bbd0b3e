"""A roll halts for a failed patch, and is retried and resumed while a controller of 0.4 leads. Then a newer one leads again.

The roll is `running`, and held for ever for a failure that is long over. `ferry job resume` succeeds, and changes nothing.
Breaks P99 and P81. With `control` every leader is new.
Cause: 0.4 carries the record's `harm` along unread. Only steer (jobs/steering.cc) clears it, and examine_hosts (jobs/health.cc)
holds the roll for it though the roll is not halted.
"""

import roll_scenes
from fleet import main, until
from promise_scenes import CONTROL
from roll_scenes import PATCH, RolledFleet

from tests.integration.rigs.previous_release import PROGRAMS as OLD
from tests.lab import sandbox


def check():
    mended = sandbox.ROOT / "mended"
    roll_scenes.PATCH = f"test -e {mended} || exit 1\n{PATCH}"
    fleet = RolledFleet(racks=1, hosts_per_rack=3)
    fleet.start()
    fleet.boot("web", "r0h1")
    roll = fleet.roll(soak_s=600)
    failed = fleet.outcome(roll, 60)["failures"][0]["host"]
    fleet.controllers["c0"].programs = None if CONTROL else OLD
    fleet.elect()
    mended.touch()
    fleet.post(f"hosts/{failed}/retry")
    fleet.post(roll + "/resume")
    until(lambda: fleet.get(roll)["canary"]["state"] == "soaking", "the soak", 60)
    fleet.controllers["c0"].programs = None
    fleet.elect()
    fleet.post(roll + "/change", soak_s=1)
    fleet.call("POST", f"/v1/{roll}/resume")
    if held := fleet.outcome(roll, 25).get("held"):
        return f"every host is well, and the roll is {fleet.get(roll)['state']} but held, as {held}"


main(check)
