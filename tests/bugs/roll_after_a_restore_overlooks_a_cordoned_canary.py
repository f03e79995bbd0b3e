"""The operator cordons a canary while flashing it by hand. A backup from before the roll is restored, and the roll is submitted again.

The canary is heard, and says that it is getting that patch. A second host is offered at once, with one host down at most.
Breaks P70 and P71. With `control` the canary is not cordoned.
Cause: is_in_forgotten_patch and is_down_for_forgotten_roll (jobs/patching.cc) pass over a host that has any hold.
"""

from admitted_rig import all_hosts_heard, back_up, restore
from fleet import main, until, within
from tool_scenes import CONTROL, HandFleet


def check():
    fleet = HandFleet(racks=1, hosts_per_rack=4)
    fleet.start()
    fleet.fill(list(fleet.hosts)[1:])
    back_up(fleet)
    roll = fleet.roll(max_hosts_down=1)
    (canary,) = until(fleet.due, "the canary", 60)
    if not CONTROL:
        fleet.post(f"hosts/{canary}/cordon", reason="being flashed")
    restore(fleet)
    until(lambda: fleet.call("GET", "/v1/" + roll)[0] == 404, "the restored store", 60)
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    roll = fleet.roll(max_hosts_down=1, soak_s=1)
    if second := within(10, lambda: set(fleet.due()) - {canary}):
        return f"{second.pop()} is offered for its patch while the canary {canary} is still down"
    return fleet.why_unfinished(roll)


main(check)
