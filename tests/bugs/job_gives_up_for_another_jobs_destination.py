"""An evacuation fails, and says that no host in service has room for its guest, though one is empty.

Breaks P167 and P54: only a guest that can't move is given up. The verdict is taken from the plan of a `migrate` job, which names one destination.

Scene: a guest is on its way to r0h2 when its host is evacuated. The operator cordons r0h2, so that move is aborted. r0h1 is empty throughout.
With `skip_host` the job is a roll and the guest has that policy, so its host is left without the patch. With `control` the move is cancelled before the cordon.
"""

from fleet import ENDED, main, until
from promise_scenes import CONTROL, moves, say
from roll_scenes import FORM, RolledFleet


def check():
    policy = {"name": "all", "if_unmovable": FORM or "fail"}
    fleet = RolledFleet(racks=1, hosts_per_rack=3, rules={"policies": [policy]})
    fleet.start()
    fleet.boot("guest", "r0h0", 16)
    move = fleet.job("migrate", vm="guest", destination="r0h2", mode="hybrid", bandwidth_mbit=1)
    until(lambda: any(one.get("bytes_done") for one in moves(fleet)), "the pre-copy", 30)
    job = fleet.roll(["r0h0"], soak_s=1) if FORM else fleet.job("evacuate", hosts=["r0h0"])
    if CONTROL:
        fleet.post(move + "/cancel")
    fleet.post("hosts/r0h2/cordon")
    until(lambda: fleet.get(job)["state"] in ENDED, "the job's end", 60)
    say(fleet.story(move), fleet.story(job), fleet.where())
    if fleet.get("vms/guest")["host"] == "r0h0":
        return f"r0h1 is empty and in service, but the guest has stayed, and the job is {fleet.story(job)}"


if __name__ == "__main__":
    main(check)
