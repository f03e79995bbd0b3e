"""A guest that is mostly zeros makes a sound canary seem slow, and its roll is held. There is no fault.

Breaks P84, P85 and P158 (only a slow host is named). `control` has a guest of the same size that is full of data.

Cause: speeds are non-zero bytes over time. Zeros that have memory take time too, a round trip for each small window,
but measure_speed allows nothing for them, and the learner takes them to pass at 100 GiB/s.
"""

import os

from admitted_rig import CONTROL, say
from fleet import Fleet, main, until, within

MIB = 2048
WATCH_S = int(os.environ.get("WATCH_S", 10))


def check():
    shape = {"host_memory_mib": MIB, "host_link_mbit": 1000, "round_trip_us": 4000}
    fleet = Fleet(racks=1, hosts_per_rack=2, flags={"patch-command": "true"}, **shape)
    fleet.start()
    fleet.boot("vm", "r0h1", MIB, zero_percent=0 if CONTROL else 99, accesses_per_s=10)
    hosts = list(fleet.hosts)
    job = fleet.post("jobs", kind="rolling", hosts=hosts, mode="hybrid", canary_hosts=1, soak_s=600)
    roll = lambda: fleet.get(f"jobs/{job['id']}")
    is_blamed = lambda: "slower" in roll().get("held", "") + roll().get("reason", "")
    until(lambda: is_blamed() or fleet.feed.find("finished"), "the guest's move", 120)
    if within(WATCH_S, lambda: not is_blamed()):
        return None
    say([(move["state"], move["destination"]) for move in fleet.get("migrations")["items"]])
    now = roll()
    return f"a sound canary is blamed, and the roll is {now['state']}: {now.get('held') or now['reason']}"


main(check)
