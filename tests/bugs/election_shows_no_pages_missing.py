"""A split guest whose destination is silent is shown with no page missing after an election.

The new leader has heard no figures, and gives 0 for them. With `control` the leader stays.
Promise: P41 (an answer never guesses).
"""

import sys

from fleet import Fleet, main, until


def check():
    fleet = Fleet(power_probe=False)
    fleet.start()
    fleet.boot("db", "r0h0", 64, zero_percent=0, accesses_per_s=5)
    fleet.post("jobs", kind="migrate", vm="db", destination="r1h0", bandwidth_mbit=1)
    (move,) = until(lambda: fleet.get("migrations?state=postcopy")["items"], "the split", 60)
    show = lambda: fleet.get(f"migrations/{move['id']}")
    until(lambda: show()["bytes_done"], "some pages to arrive", 60)
    fleet.fault("cut", "r1h0")
    if "control" not in sys.argv:
        fleet.controllers["c0"].restart()
    move = until(lambda: (seen := show())["state"] == "paused" and seen, "the pause", 60)
    if zeros := [name for name in ("pages_missing", "bytes_done") if move.get(name) == 0]:
        return f"some pages have arrived and most have not, but the move has 0 for {zeros}"


main(check)
