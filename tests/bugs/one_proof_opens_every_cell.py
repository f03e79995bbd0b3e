"""One proven host lets a host of every other cell be patched at once.

Breaks P86: "each proven host lets only two more be unproven".

Scene: a roll covers six cells, and may have six hosts down. The operator patches only the canary.
With `control` the six racks are one cell.
"""

from fleet import main, until, within
from tool_scenes import CONTROL, HandFleet


def check():
    fleet = HandFleet(racks=6, hosts_per_rack=2, racks_per_cell=6 if CONTROL else 1)
    fleet.start()
    fleet.fill([name for name in fleet.hosts if name.endswith("1")])
    roll = fleet.roll(soak_s=2, max_hosts_down=6)
    fleet.flash(until(fleet.due, "the canary", 60)[0])
    until(lambda: fleet.get(roll)["canary"]["state"] == "passed", "the canary's proof", 60)
    until(fleet.due, "the next host", 30)
    within(5, lambda: len(fleet.due()) == 6)
    if len(due := fleet.due()) > 2:
        return f"one host is proven, and {len(due)} more are being patched at once: {due}"


if __name__ == "__main__":
    main(check)
