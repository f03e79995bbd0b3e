"""A roll of one rack with --to-hosts patches all of its hosts, one straight after the other, with no soak.

The firmware kills each host 25 s after it boots, with guests or without, and the soak is 40 s.
With `control` the roll has no --to-hosts.
"""

import threading

from fleet import main, until
from promise_scenes import CONTROL
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks=2, hosts_per_rack=4)
    fleet.after_flash = lambda host: threading.Timer(25, fleet.hosts[host].power_off).start()
    fleet.start()
    for index in range(4):
        fleet.boot(f"web{index}", f"r0h{index}")
    roll = fleet.roll(
        [f"r0h{i}" for i in range(4)],
        soak_s=40,
        **({} if CONTROL else {"destination_selector": "rack=r1"}),
    )
    until(lambda: len(fleet.flashes) == 4 or fleet.get(roll).get("held"), "a hold", 90)
    if len(fleet.flashes) > 2:
        taken = fleet.flashes[-1]["start"] - fleet.flashes[0]["start"]
        return f"{len(fleet.flashes)} of 4 hosts got the deadly firmware within {taken:.0f} s, in a roll with a soak of 40 s"


main(check)
