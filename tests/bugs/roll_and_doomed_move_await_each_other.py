"""A move whose destination has been cordoned waits for a roll, and that roll waits for the move's guest.

Breaks P54 and P40: a job whose work can't be done ends by itself, and holds up no other.

Scene: `mover` is on its way to r0h3 when a roll begins to empty its host. The operator cordons r0h3, so the move is aborted and can never be made.
Neither job goes on until the roll is called stuck, after five minutes. With `control` the guest's host is evacuated, and not rolled.
"""

from fleet import ENDED, main, until, within
from promise_scenes import CONTROL, moves, say
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=4)
    fleet.start()
    fleet.boot("mover", "r0h0", 16)
    for name in ("a", "b"):
        fleet.boot(name, "r0h1", 16)
    move = fleet.job("migrate", vm="mover", destination="r0h3", mode="hybrid", bandwidth_mbit=1)
    until(lambda: any(one.get("bytes_done") for one in moves(fleet)), "the pre-copy", 30)
    hosts = ["r0h0", "r0h1"]
    job = fleet.job("evacuate", hosts=hosts) if CONTROL else fleet.roll(hosts, soak_s=1)
    until(lambda: fleet.get("hosts/r0h0")["state"] == "draining", "r0h0's turn", 30)
    fleet.post("hosts/r0h3/cordon")
    until(lambda: moves(fleet, "vm=mover&state=aborted"), "the abort", 30)
    has_ended = within(40, lambda: fleet.get(move)["state"] in ENDED)
    say(fleet.story(move), fleet.story(job), fleet.concerns())
    if not has_ended:
        return f"40 s after the cordon, the move is {fleet.story(move)} and the roll is {fleet.story(job)}"
    assert fleet.outcome(job, 60)["state"] == "completed", fleet.story(job)


if __name__ == "__main__":
    main(check)
