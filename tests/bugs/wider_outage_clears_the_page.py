"""A split guest's move has been paused for a minute, and is paged as critical. Then hosts in three other racks fall silent.

The pager is told that the concern has cleared, and `ferry status` and the metrics call it a mere notice, though the move is still paused.
Breaks P89 and P41. With `control` only two other racks fall silent.
Cause, before the fix: beyond three racks, add_outages() (src/core/fleet/status/cell_status.cc) gives the concern another place. Watch keys its
announcements and its began_at by that place, so it clears the old one and starts the grace of the new one afresh.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=5, hosts_per_rack=2)
    fleet.start()
    fleet.boot("db", "r0h0", mib=128)
    fleet.post(
        "jobs", kind="migrate", vm="db", destination="r0h1", mode="postcopy", bandwidth_mbit=10
    )
    state = lambda: [move["state"] for move in moves(fleet)]
    until(lambda: state() == ["postcopy"], "the handover", 60)
    fleet.fault("cut", ("r0h0", "r0h1"))
    told = lambda: [
        e["state"] for e in events(fleet) if e.get("concern", {}).get("kind") == "moves_paused"
    ]
    shown = lambda: [
        c["severity"] for c in fleet.get("status")["concerns"] if c["kind"] == "moves_paused"
    ]
    until(lambda: "critical" in told(), "the page", 120)
    others = ["r1h0", "r2h0", "r3h0"][: 2 if CONTROL else 3]
    for name in others:
        system.freeze(fleet.hosts[name].process.pid)
    until(lambda: len(fleet.get("hosts?state=unreachable")["items"]) == len(others), "silence", 60)
    within(8, lambda: "cleared" in told())
    assert state() == ["paused"]
    if "cleared" in told() or shown() != ["critical"]:
        return f"db's move is still paused, but its concern's events are {told()}, and the status has it as {shown()}"


main(check)
