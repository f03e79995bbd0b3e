"""After an election, a host that shares the silence of its whole rack fails as overdue, and the patch is blamed.

Breaks P85, P151, P166 and P13: the last leader had seen the rack fall silent, with an unpatched host, and had excused the host.

Scene: a host is down for its patch as its switch fails. The rack is set aside. The controller is then restarted, as in an upgrade.
With `control` it runs on.
"""

from fleet import main, until, within
from tool_scenes import CONTROL, HandFleet, say

DEADLINE_S = 10


def check():
    fleet = HandFleet(racks=2, hosts_per_rack=2)
    fleet.start()
    fleet.fill(["r0h1", "r1h0", "r1h1"])
    roll = fleet.roll(soak_s=600, patch_deadline_s=DEADLINE_S)
    assert until(fleet.due, "the canary", 30) == ["r0h0"]
    fleet.fault("switch_reboot", "r0")
    fleet.reboot("r0h0", "new")
    until(lambda: fleet.has_concern("host_set_aside"), "the rack to be set aside", 40)
    assert not fleet.get(roll)["halted"], fleet.story(roll)
    if not CONTROL:
        fleet.controllers["c0"].restart()
    within(DEADLINE_S + 10, lambda: fleet.get(roll)["halted"])
    say(fleet.story(roll))
    if fleet.get(roll)["halted"]:
        return f"rack r0 was set aside, but after an election the roll is {fleet.story(roll)}"


if __name__ == "__main__":
    main(check)
