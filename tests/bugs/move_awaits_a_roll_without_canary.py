"""A roll whose canary gave way waits, by `if_unmovable: wait`, for an operator to move its guests. A move of a never_canary guest to an empty host outside the roll never starts.

Breaks P54 and P167. With `control` the guest does not avoid canaries.
Cause: Survey::gives_way (jobs/dispatch.cc) hands the guest to the roll while lacks_a_canary(), though the roll can't move it.
"""

from fleet import main, until
from promise_scenes import CONTROL
from roll_scenes import RolledFleet


def check():
    gold = {
        "name": "gold",
        "selector": "name=gold",
        "never_canary": not CONTROL,
        "if_unmovable": "wait",
    }
    fleet = RolledFleet(
        racks=1,
        hosts_per_rack=3,
        rules={"policies": [gold, {"name": "all", "if_unmovable": "wait"}]},
    )
    fleet.start()
    fleet.boot("gold", "r0h1", 4)
    fleet.boot("web", "r0h1", 4)
    fleet.post("hosts/r0h0/cordon")
    roll = fleet.roll(["r0h0", "r0h1"], soak_s=1, destination_selector="name!=r0h2")
    until(lambda: fleet.get(roll)["hosts"]["done"] == 1, "the canary's patch", 60)
    until(lambda: "a policy has it wait" in fleet.story(roll), "the roll's wait", 90)
    move = fleet.job("migrate", vm="gold", destination="r0h2")
    if fleet.outcome(move, 60)["state"] != "completed":
        return f"r0h2 is empty and unpatched, but after 60 s the move is {fleet.story(move)}, and the roll is {fleet.story(roll)}"


if __name__ == "__main__":
    main(check)
