"""Two racks with the patch have two outages, and are back. The roll leaves the third rack alone for twice the gap between those.

Cause: `spare_racks` (jobs/rack_outages.cc) can't tell racks that are mended from racks that are between two outages.
"""

import time

from fleet import main, shell_script, until, within
from promise_scenes import all_hosts_heard
from roll_scenes import RolledFleet

from tests.lab import sandbox

MAY_MOVE = sandbox.ROOT / "may-move"
GAP_S = 12


def check():
    flags = {"before-move-command": shell_script("before", f"test -e {MAY_MOVE}")}
    fleet = RolledFleet(racks=3, flags=flags)
    fleet.start()
    fleet.boot("late", "r2h0", 4, more={"host_selector": "rack=r2"}, accesses_per_s=20)
    roll = fleet.roll(["r0h0", "r1h0", "r2h0"], soak_s=0, max_hosts_down=3)
    until(lambda: fleet.get(roll)["hosts"]["done"] == 2, "two patches", 120)
    fleet.post(roll + "/pause")
    heard = lambda: {host["rack"] for host in fleet.get("hosts")["items"] if host["reachable"]}
    for calm_s in (0, GAP_S):
        time.sleep(calm_s)
        outages = [fleet.fault("switch_reboot", rack) for rack in ("r0", "r1")]
        until(lambda: heard() <= {"r2"}, "the silence", 60)
        time.sleep(3)
        for outage in outages:
            outage.end()
        until(lambda: all_hosts_heard(fleet), "the racks' return", 60)
    MAY_MOVE.touch()
    fleet.post(roll + "/resume")
    if not within(GAP_S, lambda: fleet.flashes[2:]):
        return f"the racks have been back for {GAP_S} s, and the roll is {fleet.story(roll)}"


main(check)
