"""A silent rack is said to have 0 guests, though a split guest still needs its pages.

With `control` the guest does not move. Promise: P89 (the list has all that needs attention).
"""

import sys

from fleet import Fleet, main, until


def check():
    fleet = Fleet(power_probe=False)
    fleet.start()
    fleet.boot("db", "r0h0", 64, zero_percent=0, accesses_per_s=5)
    if "control" not in sys.argv:
        fleet.post("jobs", kind="migrate", vm="db", destination="r1h0", bandwidth_mbit=1)
        until(lambda: fleet.get("migrations?state=postcopy")["items"], "the split", 60)
    fleet.fault("cut", "r0")
    titles = lambda: [concern["title"] for concern in fleet.get("status")["concerns"]]
    (title,) = until(lambda: [t for t in titles() if "Rack r0 is silent" in t], "the concern", 60)
    if "1 " not in title:
        return f"a guest depends on the rack, but the concern is '{title}'"


main(check)
