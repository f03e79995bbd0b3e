"""A roll that halts for a guest lost on an earlier roll's host does not put its patch in doubt.

Breaks Q91, P85 and P84; rolls.md, "The same patch in another roll".

Scene: r0h0 has the level from a pilot roll. A second roll is pre-copying a guest to its canary when the pilot's guest dies. The roll halts,
and then hands that guest over to the patch. With `cell`, a roll of that level in another cell starts to patch after the halt.
With `control` the second roll covers r0h0 too.
"""

from fleet import main, until, within
from promise_scenes import CONTROL, moves, say
from roll_scenes import FORM, RolledFleet


def check():
    fleet = RolledFleet(hosts_per_rack=3, racks_per_cell=1)
    fleet.start()
    assert fleet.outcome(fleet.roll(["r0h0"], soak_s=0), 40)["state"] == "completed"
    fleet.boot("first", "r0h0", 4)
    fleet.boot("second", "r0h2", 16, accesses_per_s=20)
    hosts = ["r0h1", "r0h2"] + ["r0h0"] * CONTROL
    roll = fleet.roll(hosts, soak_s=600, mode="hybrid", bandwidth_mbit=16)
    copying = lambda: [m for m in moves(fleet) if m["destination"] == "r0h1" and m["bytes_done"]]
    move = "migrations/" + until(copying, "a pre-copy to the canary", 40)[0]["id"]
    fleet.hosts["r0h0"].kill_guest()
    until(lambda: fleet.get(roll)["halted"], "the halt", 30)
    if FORM == "cell":
        other = fleet.roll(["r1"])
        flashed = within(8, lambda: [f["host"] for f in fleet.flashes if f["host"][:2] == "r1"])
        say(fleet.story(roll), fleet.story(other))
        return flashed and f"one roll is {fleet.story(roll)}, and another then flashed {flashed}"
    assert fleet.get(move)["state"] in ("preparing", "precopy", "aborted"), fleet.get(move)
    until(lambda: fleet.get(move).get("ended_at"), "the move's end", 40)
    say(fleet.story(roll), fleet.get(move)["state"])
    if fleet.get(move)["state"] == "completed":
        return f"the roll is {fleet.story(roll)}, and then handed a guest over to the patched r0h1"


if __name__ == "__main__":
    main(check)
