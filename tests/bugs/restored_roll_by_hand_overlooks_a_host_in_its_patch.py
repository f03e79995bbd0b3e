"""A roll by hand of one cell is restored from a backup made after its canary had passed, while the operator is flashing a later host.

The roll had gone past a host whose agent was down for a while. The later host is heard, and says that it is down for this patch.
Once the roll is resumed it offers the other one too, with max_hosts_down 1. Breaks P71.
With `control` nothing is restored, and the roll is paused and resumed. With `no_canary` the roll has no canary.
Cause: is_down_for_forgotten_roll (jobs/patching.cc) counts a host only while it is WAITING. Once the roll begins it, it is EMPTYING and
not down, and an earlier host latches first. mark_untried_patches (jobs/guard.cc) also clears its mark once its kind is proven.
"""

from admitted_rig import all_hosts_heard, back_up, restore
from fleet import main, until, within
from tool_scenes import CONTROL, FORM, HandFleet


def check():
    fleet = HandFleet(racks=1, hosts_per_rack=6)
    fleet.start()
    fleet.fill(list(fleet.hosts)[1:])
    roll = fleet.roll(max_hosts_down=1, **{"canary_hosts": 0} if FORM else {"soak_s": 1})
    assert fleet.patch_until(lambda: fleet.flashed)
    (second,) = until(fleet.due, "the next host", 60)
    is_ready = lambda host: not fleet.processes_on(host["id"])
    ready = lambda: list(filter(is_ready, fleet.get("hosts?state=draining")["items"]))
    late = until(ready, "an emptied host that waits for its turn", 60)[0]["id"]
    back_up(fleet)
    outage = fleet.fault("crash", late)
    until(lambda: not fleet.host(late)["reachable"], "its silence", 60)
    fleet.flash(second)
    (down,) = until(fleet.due, "a later host", 60)  # the operator begins to flash it
    outage.end()
    until(lambda: all_hosts_heard(fleet), "its return", 60)
    if CONTROL:
        fleet.post(roll + "/pause")
    else:
        restore(fleet)
    until(lambda: fleet.get(roll)["state"] == "paused" and all_hosts_heard(fleet), "the pause", 60)
    fleet.post(roll + "/resume")
    if other := within(10, lambda: set(fleet.due()) - {down}):
        return f"with max_hosts_down 1, {other.pop()} is offered while {down} is still down for its patch"
    return fleet.why_unfinished(roll)


main(check)
