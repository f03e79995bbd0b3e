"""A guest that outruns its link is split, though its owner would rather it stayed. Breaks P235."""

from fleet import ENDED, main, until
from roll_scenes import RolledFleet


def check() -> str | None:
    rules = {"policies": [{"name": "whole", "selector": "name", "never_split": True}]}
    fleet = RolledFleet(racks=1, host_link_mbit=100, rules=rules)
    fleet.start()
    fleet.boot("calm", "r0h0", 8, accesses_per_s=20)
    fleet.boot("busy", "r0h0", 32, pattern="uniform", write_percent=100, accesses_per_s=9000)
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"], mode="postcopy")["id"]
    until(lambda: fleet.get(f"jobs/{job}")["state"] in ENDED, "the job to end", 90)
    if fleet.get("vms/busy")["host"] != "r0h0":
        return "the busy guest was moved"
    if not any(move.get("whole") for move in fleet.get("migrations?vm=calm")["items"]):
        return "the calm guest did not go whole"
    assert fleet.get("vms/busy")["state"] == "running"
    assert "over_limit" in [move.get("cause") for move in fleet.get("migrations?vm=busy")["items"]]
    plan = fleet.post("jobs", kind="evacuate", hosts=["r0h0"], dry_run=True)
    if not any("limit" in guest["reason"] for guest in plan.get("unplaced", [])):
        return f"a dry run does not say that the busy guest is unmovable: {plan}"
    return None


main(check)
