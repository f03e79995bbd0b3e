"""Pre-copies, which may send nothing through a third host, take all of its places, and split guests stand still.

Sixty hybrid moves and twelve post-copy moves go from r0h0 to r0h1 when the path between those two hosts is cut.
r0h2 reaches both. `control` has two hybrid moves. HOSTS=N gives the cell more third hosts.
"""

import json
import os
import time

from admitted_rig import CONTROL, record_of, say
from fleet import Fleet, main, until

from tests.lab import sandbox

WAITING, SPLIT = 2 if CONTROL else 60, 12


def check():
    hosts = int(os.environ.get("HOSTS", 3))
    fleet = Fleet(
        racks=1, hosts_per_rack=hosts, host_memory_mib=2048, host_link_mbit=1000, forwarding=True
    )
    fleet.hosts["r0h1"].flags["labels"] = "role=target"
    policy = {"name": "quick", "selector": "how=postcopy", "mode": "postcopy"}
    (rules := sandbox.ROOT / "rules.json").write_text(json.dumps({"policies": [policy]}))
    for controller in fleet.controllers.values():
        controller.flags["rules-file"] = rules
    fleet.start()
    split = [f"split{i}" for i in range(SPLIT)]
    for name in split:
        fleet.boot(
            name, "r0h0", 16, more={"labels": ["how=postcopy"]}, pattern="uniform", accesses_per_s=1
        )
    for i in range(WAITING):
        fleet.boot(f"copy{i}", "r0h0", 16, pattern="uniform", accesses_per_s=10)
    done = fleet.ferry(
        "evacuate r0h0 -d --mode hybrid --to-hosts role=target --bandwidth-mbit 1 --fill"
    )
    assert done.returncode == 0, done.text
    until(lambda: len(fleet.feed.find("started")) >= SPLIT, "the guests to be split", 40)
    until(lambda: len(fleet.feed.find("precopy_started")) >= WAITING, "the pre-copies", 40)
    time.sleep(2)
    fleet.fault("cut", ("r0h0", "r0h1"))
    worst = 0
    for _ in range(25):
        time.sleep(1)
        waits = [
            time.time() - since
            for name in split
            for since, _ in record_of(fleet, "r0h1", name).blocked
        ]
        worst = max([worst, *waits])
        moves = fleet.hosts["r0h1"].ask()["migrations"]
        idle = sum(m["state"] == "PREPARING" and bool(m["forwarder"]) for m in moves)
        say(
            len(moves),
            "moves;",
            idle,
            "pre-copies have a place; waits:",
            [round(wait) for wait in waits],
        )
    if worst > 15:
        return f"a split guest waited {worst:.0f} s for a page, while pre-copies that can send nothing held its forwarder's places"


main(check)
