"""A roll is refused, or fails, for guests whose policy says `skip_host` or `wait`, if each fits elsewhere but not both.

The form is the policy's `if_unmovable`. With `control` the host has one guest of their joint size.
"""

from fleet import main
from promise_scenes import CONTROL
from roll_scenes import FORM, RolledFleet


def check():
    wanted = FORM or "skip_host"
    rules = {"policies": [{"name": "all", "selector": "name", "if_unmovable": wanted}]}
    fleet = RolledFleet(rules=rules, racks=1, hosts_per_rack=2, host_memory_mib=128)
    fleet.hosts["r0h1"].flags["memory-mib"] = 64
    fleet.start()
    for name, mib in [("both", 96)] if CONTROL else [("one", 48), ("two", 48)]:
        fleet.boot(name, "r0h0", mib)
    request = {"kind": "rolling", "hosts": list(fleet.hosts), "patch_level": "new", "soak_s": 0}
    status, answer = fleet.call("POST", "/v1/jobs", request, "first")
    roll = "jobs/" + answer["id"] if status < 300 else fleet.roll(soak_s=0, must_fit=False)
    if fleet.outcome(roll, 25)["state"] == "failed" or status >= 300:
        return f"under {wanted}, the roll got {status}, and without its rehearsal it is {fleet.story(roll)}"


main(check)
