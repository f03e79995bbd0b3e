"""A completed move's count of rejected frames falls when the leader changes.

With `control` the leader stays. Promises: the brief's third (older traffic is rejected and counted), and P18.
"""

import sys
import time

from fleet import Fleet, main, until


def check():
    fleet = Fleet(host_link_mbit=100)
    fleet.start()
    fleet.boot("db", "r0h0", mib=96, pattern="uniform", zero_percent=0)
    fleet.post(
        "jobs", kind="migrate", vm="db", destination="r1h0", mode="hybrid", whole_handover_ms=1000
    )
    (move,) = until(
        lambda: [m for m in fleet.get("migrations")["items"] if m.get("bytes_done")],
        "the pre-copy",
        30,
    )
    show = lambda: fleet.get(f"migrations/{move['id']}")
    cut = fleet.fault("cut", ("r0h0", "c0"))
    hang = fleet.fault("hang", ("r0h0", "r1h0"))
    time.sleep(4)
    hang.end()
    until(lambda: show().get("ended_at"), "the end", 60)
    cut.end()
    time.sleep(5)
    before = show()
    if "control" not in sys.argv:
        fleet.controllers["c0"].restart()
    time.sleep(3)
    after = show()
    if after["stale_frames"] < before["stale_frames"]:
        return f"the {after['state']} move had {before['stale_frames']} stale frames, and under the next leader it has {after['stale_frames']}"


main(check)
