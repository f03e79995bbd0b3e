"""A host that a new leader has not heard when its roll is cancelled stays closed for good, though it was never empty.

Breaks P56 and P17.

Scene: a roll is emptying a host, which is cut off from the controllers. The leader restarts, the roll is cancelled, and the cut heals.
With `control` the leader does not restart.
"""

from fleet import main, until, within
from promise_scenes import CONTROL, all_hosts_heard, leader_of, moves, say
from roll_scenes import RolledFleet

from tests.lab.plan import scenario


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=3)
    fleet.start()
    fleet.boot("guest", "r0h0", 16)
    roll = fleet.roll(["r0h0"], mode="hybrid", bandwidth_mbit=2)
    move = until(lambda: moves(fleet), "a move", 30)[0]["id"]
    fleet.post(roll + "/pause")
    fleet.post(f"migrations/{move}/abort")
    until(lambda: not moves(fleet, "active=true"), "the abort", 30)
    cut = fleet.injector.inject(scenario.Fault(do="cut"), [("r0h0", c) for c in fleet.controllers])
    until(lambda: not fleet.get("hosts/r0h0")["reachable"], "the silence", 30)
    if not CONTROL:
        leader_of(fleet).restart()
    fleet.post(roll + "/cancel")
    within(10, lambda: fleet.get(roll)["state"] == "cancelled")
    cut.end()
    until(lambda: all_hosts_heard(fleet), "its return", 30)
    until(lambda: fleet.get(roll)["state"] == "cancelled", "the roll's end", 30)
    if not within(15, lambda: fleet.get("hosts/r0h0")["state"] == "in_service"):
        host = fleet.get("hosts/r0h0")
        say(fleet.concerns())
        return (
            f"the roll is {fleet.story(roll)}, but r0h0 is {host['state']} ({host.get('reason')})"
        )


if __name__ == "__main__":
    main(check)
