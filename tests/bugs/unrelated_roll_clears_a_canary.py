"""Any roll with no level clears the untried canary of a cancelled roll with no level, though their patches may differ.

Breaks P160; placement.md, "even if the roll is cancelled".

Scene: a roll of r0h0 is cancelled as its canary begins to soak. A roll of r0h1 completes. A `never_canary` guest is then let onto r0h0.
With `control` the two rolls have levels, which differ.
"""

from fleet import main, shell_script, until
from promise_scenes import CONTROL, say
from roll_scenes import RolledFleet

POLICY = {"name": "production", "selector": "name", "never_canary": True}


def check():
    flags = {} if CONTROL else {"patch-command": shell_script("live", "true")}
    fleet = RolledFleet(racks=1, rules={"policies": [POLICY]}, flags=flags)
    fleet.start()
    level = lambda name: {"patch_level": name} if CONTROL else {}
    create = lambda: fleet.call("POST", "/v1/vms", {"id": "a", "host": "r0h0", "memory_mib": 4})
    first = fleet.job("rolling", hosts=["r0h0"], soak_s=600, **level("one"))
    until(lambda: fleet.get(first)["hosts"]["done"], "the canary", 30)
    fleet.post(first + "/cancel")
    until(lambda: fleet.get(first)["state"] == "cancelled", "the roll's end", 30)
    assert create()[0] == 422
    second = fleet.job("rolling", hosts=["r0h1"], soak_s=1, **level("two"))
    assert fleet.outcome(second, 30)["state"] == "completed"
    say(answer := create())
    if answer[0] == 201:
        return "a never_canary guest was created on r0h0, whose patch no host has passed"


if __name__ == "__main__":
    main(check)
