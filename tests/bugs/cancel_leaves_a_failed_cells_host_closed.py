"""An evacuation of two cells is cancelled after its part in one cell has failed. That cell's host stays cordoned.

The job was `running` until the cancel, and ends as `cancelled`. The host has its guest, and was never called safe. Breaks P56.
With `control` both racks are one cell, and the cancel reopens both hosts.
"""

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, events, must_ferry, write_rules


def check():
    rules = write_rules(policies=[{"name": "gold", "selector": "tier=gold", "notice_s": 3600}])
    fleet = Fleet(racks_per_cell=2 if CONTROL else 1, flags={"rules-file": rules})
    fleet.start()
    fleet.boot("misfit", "r0h0", more={"host_selector": "name=r0h0"})
    fleet.boot("gold", "r1h0", more={"labels": ["tier=gold"]})
    job = must_ferry(fleet, "evacuate r0h0 r1h0 --best-effort --detach").strip()
    within(15, lambda: any(event.get("state") == "part_failed" for event in events(fleet)))
    assert fleet.get(f"jobs/{job}")["state"] == "running"
    must_ferry(fleet, f"job cancel {job}")
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "cancelled", "the job's end", 30)
    state = lambda host: fleet.get(f"hosts/{host}")["state"]
    until(lambda: state("r1h0") == "in_service", "r1h0 to be reopened", 30)
    if not within(10, lambda: state("r0h0") == "in_service"):
        return f"a running job was cancelled, but r0h0, which was never empty, is still {state('r0h0')}"


main(check)
