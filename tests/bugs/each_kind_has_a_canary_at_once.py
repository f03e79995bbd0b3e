"""A roll gives an untried patch to one host of each kind of hardware at the same time.

Breaks P70: "No other host is patched until the canary has been patched and has carried guests for the soak time."
With `cells` each kind is in a cell of its own. With `control` there is one kind.
"""

from fleet import main, until, within
from promise_scenes import CONTROL
from roll_scenes import FORM, RolledFleet


def check():
    fleet = RolledFleet(**{"racks_per_cell": 1} if FORM == "cells" else {})
    for name, host in [] if CONTROL else fleet.hosts.items():
        host.flags["labels"] = "hardware=" + name[:2]
    fleet.start()
    for host in "r0h1", "r1h1":
        fleet.boot(f"on-{host}", host, 4, accesses_per_s=20)
    roll = fleet.roll(soak_s=600, max_hosts_down=2)
    until(lambda: fleet.flashes, "the canary", 60)
    if within(10, lambda: fleet.flashes[1:]):
        return f"{[flash['host'] for flash in fleet.flashes]} have the patch, and none has soaked"
    fleet.post(roll + "/change", soak_s=1)
    if fleet.outcome(roll, 120)["state"] != "completed":
        return f"the roll is {fleet.story(roll)}"


main(check)
