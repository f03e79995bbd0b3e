"""A move that ends while its cell has no leader is announced as `handover` again, after `postcopy` and long after its end.

With `control` the leader stays up.
"""

import time

from admitted_rig import CONTROL, events
from fleet import Fleet, main, until


def check():
    fleet = Fleet(host_link_mbit=100)
    fleet.start()
    fleet.boot("vm", "r0h0", 64)
    fleet.post("jobs", kind="migrate", vm="vm", destination="r1h0")["id"]
    until(lambda: events(fleet, "kind=migration&state=postcopy"), "the split", 30)
    crash = None if CONTROL else fleet.fault("crash", "c0")
    ended_at = fleet.feed.wait("finished", host="r1h0", timeout_s=60)["time"]
    if crash:
        time.sleep(3)
        crash.end()
    until(lambda: events(fleet, "kind=migration&state=completed"), "the end", 60)
    told = events(fleet, "kind=migration")
    states = [event["state"] for event in told]
    for event in told[states.index("postcopy") :]:
        if event["state"] in ("queued", "preparing", "handover"):
            return f"the move's events are {', '.join(states)}; that `{event['state']}` is dated {event['time'] - ended_at:.0f} s after the move had ended"


main(check)
