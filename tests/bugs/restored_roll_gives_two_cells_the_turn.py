"""A roll's two cells take turns, with max_hosts_down 1. The backup is from the first cell's turn, and the second has a host down by now.

The first cell still has a host to patch: the operator had skipped it after the backup, or (`silent`) its rack was silent, so that
the cell gave up its turn. Once the roll is resumed, it offers that host though the second cell's is still down. Breaks P71.
With `control` nothing is restored, and the roll is paused and resumed.
Cause: a cell counts only its own hosts against its share. share_in_use_elsewhere (jobs/jobs.cc) counts the others' only after a change.
"""

from admitted_rig import all_hosts_heard, back_up, restore
from fleet import main, until, within
from tool_scenes import CONTROL, FORM, HandFleet


def check():
    fleet = HandFleet(racks=4, hosts_per_rack=2, racks_per_cell=2)
    fleet.start()
    roll = fleet.roll(canary_hosts=0, max_hosts_down=1)
    assert until(fleet.due, "the first host", 60) == ["r0h0"]
    back_up(fleet)
    if FORM:
        switch = fleet.fault("switch_reboot", "r1")
        until(lambda: not fleet.host("r1h1")["reachable"], "the silence", 60)
    else:
        fleet.post("hosts/r1h1/skip")
    while (down := until(fleet.due, "the next host", 60)[0]) < "r2":
        fleet.flash(down)
    if FORM:
        switch.end()
    if CONTROL:
        fleet.post(roll + "/pause")
    else:
        restore(fleet)
    until(lambda: fleet.get(roll)["state"] == "paused" and all_hosts_heard(fleet), "the pause", 60)
    fleet.post(roll + "/resume")
    if second := within(10, lambda: set(fleet.due()) - {down}):
        return f"with max_hosts_down 1, {second.pop()} is offered while {down} is still down for its patch"
    return fleet.why_unfinished(roll)


main(check)
