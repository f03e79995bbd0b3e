"""A guest that is only on its way to a rack lets the last replica leave it, so a kept spread narrows.

Breaks P159 and Q80.

Scene: r0 has one replica, r1 two and r2 one. While one of r1's is pre-copied to r0, r0's own is moved to r2. The pre-copy is then aborted.
With `control` it is aborted first.
"""

from fleet import main, until
from promise_scenes import CONTROL, moves, say
from roll_scenes import RolledFleet

POLICY = {"name": "quorum", "selector": "name", "keep_spread": True}


def check():
    fleet = RolledFleet(racks=3, racks_per_cell=3, rules={"policies": [POLICY]})
    fleet.start()
    for name, host in zip("abcd", ("r0h0", "r1h0", "r1h1", "r2h0")):
        fleet.boot(name, host, 16, more={"anti_affinity": "db"})
    slow = fleet.job("migrate", vm="b", destination="r0h1", mode="hybrid", bandwidth_mbit=2)
    move = until(lambda: moves(fleet), "the pre-copy", 30)[0]["id"]

    def abort():
        fleet.post(f"migrations/{move}/abort")
        assert fleet.outcome(slow, 30)["state"] == "cancelled"
        until(lambda: not fleet.processes_on("r0h1"), "its copy to go", 30)

    def leave():
        job = fleet.job("migrate", vm="a", destination="r2h1", must_fit=False)
        fleet.outcome(job, 10)
        say(fleet.story(job))

    for step in (abort, leave) if CONTROL else (leave, abort):
        step()
    say(fleet.concerns())
    if fleet.get("vms/a")["host"] != "r0h0":
        return f"the group was in three racks and is in two, against keep_spread: {fleet.where()}"


if __name__ == "__main__":
    main(check)
