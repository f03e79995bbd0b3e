"""An urgent evacuation is refused, or fails, as "fits nowhere", because a roll of the fleet is booked for tomorrow.

A small guest must step aside for the large one. With `paused` the roll is paused instead. With `control` there is no roll.
"""

import time

from fleet import main
from promise_scenes import CONTROL
from roll_scenes import FORM, RolledFleet


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=3, host_memory_mib=128)
    fleet.start()
    for name, host, mib in ("large", "r0h0", 96), ("small1", "r0h1", 48), ("small2", "r0h2", 48):
        fleet.boot(name, host, mib)
    if not CONTROL:
        roll = fleet.roll(not_before=time.time() + 86400)
        if FORM == "paused":
            fleet.post(roll + "/pause")
    first = fleet.ferry("evacuate r0h0 --urgent --timeout 40")
    if first.returncode != 0:
        second = fleet.ferry("evacuate r0h0 --urgent --best-effort --timeout 40")
        said = lambda done: " ".join(done.text.split())[-200:]
        return f"the rescue said '{said(first)}', and with --best-effort '{said(second)}'"


main(check)
