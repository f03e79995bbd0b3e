"""A roll of good firmware halts, and blames its patch, after a rack's switch has been down for about 3 s.

The whole rack is cut at one moment, unpatched hosts too. With `control` each outage lasts 8 s.
"""

import time

from fleet import main, until
from promise_scenes import CONTROL, must_ferry
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks=2, hosts_per_rack=6)
    fleet.start()
    for index in range(6):
        fleet.boot(f"web{index}", f"r0h{index}", 4)
    roll = fleet.roll([f"r0h{i}" for i in range(6)], soak_s=1, max_hosts_down=2)
    until(lambda: len(fleet.flashes) > 1, "the canary to pass", 30)
    must_ferry(fleet, f"job change {roll[5:]} --soak-s 600")
    time.sleep(5)
    for count, seconds in enumerate([8, 8, 8] if CONTROL else [3, 2.8, 3.2, 2.6, 3.4] * 2, 1):
        fleet.fault("switch_reboot", "r0", for_s=seconds)
        if (job := fleet.outcome(roll, seconds + 8)).get("halted"):
            return f"after {count} outages of rack r0's switch, of about 3 s, the roll has halted: {job['reason']}"


main(check)
