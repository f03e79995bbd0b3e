"""A roll by hand is restored from a backup in which an empty host was due. It has since been patched without a reboot (`host patched`).

The resumed roll offers it again, though it has the level, and while the operator is flashing another, with max_hosts_down 1.
Breaks P71 and P72. With `control` the first host is patched with a reboot.
Cause: advance_patching (jobs/patching.cc) asks has_room_to_patch only with a command, and may_open_unrebooted never does.
"""

from admitted_rig import all_hosts_heard, back_up, restore
from fleet import main, until, within
from tool_scenes import CONTROL, HandFleet


def check():
    fleet = HandFleet(racks=1, hosts_per_rack=3)
    fleet.start()
    roll = fleet.roll(canary_hosts=0, max_hosts_down=1)
    (first,) = until(fleet.due, "the first host", 60)
    back_up(fleet)
    if CONTROL:
        fleet.flash(first)
    else:
        fleet.hosts[first].patch_level_file.write_text("new\n")
        fleet.post(f"hosts/{first}/patched")
    (down,) = until(lambda: set(fleet.due()) - {first}, "the second host", 60)
    until(lambda: fleet.host(first)["patch_level"] == "new", "its level", 60)
    restore(fleet)
    until(lambda: fleet.get(roll)["state"] == "paused" and all_hosts_heard(fleet), "the pause", 60)
    fleet.post(roll + "/resume")
    if second := within(10, lambda: set(fleet.due()) - {down}):
        return f"with max_hosts_down 1, {second.pop()} is offered (level {fleet.host(first)['patch_level']}) while {down} is still down for its patch"
    return fleet.why_unfinished(roll)


main(check)
