"""A move fails, and says that its guest fits nowhere, though it may go to an empty host.

Breaks P167 and P54: only a guest that can't move is given up. The verdict is taken from the plan of another job, whose `--to-hosts` has no room.

Scene: a rescue may use only a cordoned host, and its guest's policy has it wait. The operator moves the guest by hand. With `control` there is no rescue.
"""

from fleet import main, until
from promise_scenes import CONTROL
from roll_scenes import RolledFleet


def check():
    policy = {"name": "all", "if_unmovable": "wait"}
    fleet = RolledFleet(racks=1, hosts_per_rack=3, rules={"policies": [policy]})
    fleet.start()
    fleet.boot("guest", "r0h0", 4)
    fleet.post("hosts/r0h2/cordon")
    if not CONTROL:
        rescue = fleet.job(
            "evacuate", hosts=["r0h0"], urgent=True, destination_selector="name=r0h2"
        )
        until(lambda: "r0h2" in fleet.story(rescue), "the rescue's plan", 30)
    move = fleet.job("migrate", vm="guest")
    if fleet.outcome(move, 60)["state"] != "completed":
        return f"r0h1 is empty and in service, but the move is {fleet.story(move)}"


if __name__ == "__main__":
    main(check)
