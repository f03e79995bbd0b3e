"""One guest's notice of an hour stops a roll from patching hosts that have nothing to do with that guest.

With `room` another host's guest needs a third guest to step aside. With `cells` the other hosts are in a later cell.
With `control` the roll leaves out the host of the guest with the notice.
"""

from fleet import main, within
from promise_scenes import CONTROL
from roll_scenes import FORM, RolledFleet


def check():
    rules = {"policies": [{"name": "gold", "selector": "name=gold", "notice_s": 3600}]}
    cells = {"racks_per_cell": 1} if FORM == "cells" else {}
    fleet = RolledFleet(rules=rules, racks=2, hosts_per_rack=3, host_memory_mib=128, **cells)
    for index in range(3):
        fleet.hosts[f"r0h{index}"].flags["memory-mib"] = 16
    fleet.start()
    fleet.boot("gold", "r0h0", 8)
    fleet.boot("large", "r1h0", 96)
    for index in [] if cells else [1, 2]:
        fleet.boot(f"small{index}", f"r1h{index}", 48)
    roll = fleet.roll(["r1h0"] if CONTROL else ["r0h0", "r1h0"], soak_s=1, max_hosts_down=2)
    if not within(40, lambda: fleet.flashes):
        return f"after 40 s no host is patched, and the roll is {fleet.story(roll)}"


main(check)
