"""Three busy guests share an uplink that carries a third of what it claims, so no move gains on its guest.

The leader knew no rates of writing, and let all three go at once. Breaks P234.
"""

from fleet import Fleet, main, until

LINK_MBIT = 100
WRITES_PER_S = 1200  # 0.4 of a link


def check() -> str | None:
    fleet = Fleet(hosts_per_rack=3, host_link_mbit=LINK_MBIT, rack_uplink_mbit=3 * LINK_MBIT)
    fleet.start()
    load = {"pattern": "uniform", "write_percent": 100, "accesses_per_s": WRITES_PER_S}
    for number in range(3):
        fleet.boot(f"vm{number}", f"r0h{number}", 64, **load)
    fleet.fault("slow", "r0", mbit=LINK_MBIT)
    job = fleet.post("jobs", kind="evacuate", hosts=["r0"], whole_handover_ms=1000)["id"]
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "completed", "the job to end", 120)
    split = [move["vm"] for move in fleet.get("migrations")["items"] if not move.get("whole")]
    return f"{', '.join(split)} had to be split" if split else None


main(check)
