"""A canary that soaks empty never passes while other guests of its cell move now and then, between other hosts.

never_canary covers every guest. The soak is 8 s, and a guest moves between two hosts outside the roll every 5 s.
With `control` that guest stays.
"""

from fleet import main, within
from promise_scenes import CONTROL
from roll_scenes import RolledFleet


def check():
    rules = {"policies": [{"name": "all", "selector": "name", "never_canary": True}]}
    fleet = RolledFleet(rules=rules)
    fleet.start()
    fleet.boot("web", "r0h1")
    fleet.boot("other", "r1h0")
    roll = fleet.roll(["r0h0", "r0h1"], soak_s=8)
    for turn in range(1, 13):
        if within(5, lambda: len(fleet.flashes) > 1):
            return None
        if not CONTROL:
            job = fleet.job("migrate", vm="other", destination=f"r1h{turn % 2}")
            assert fleet.outcome(job, 20)["state"] == "completed"
    return f"after 60 s the canary has not ended its soak of 8 s: {fleet.get(roll)['canary']}"


main(check)
