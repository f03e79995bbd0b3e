"""A roll by hand is cancelled while its canary is off for its flash, and is submitted again. A second host is offered at once.

The canary may never come back from that patch. Breaks P70, and rolls.md ("A canary ... that is silent keeps its place"; "The next roll
of that level which covers the host soaks it"). With `control` the canary is back at the new level, and then silent, before the cancel.
Cause: finish() fails the host, so it has a hold, and is_down_for_forgotten_roll (jobs/patching.cc) passes it over. Only a patch lock
would count it, and a roll by hand has none. `is_unheard_canary` (jobs/guard.cc) needs the level to have been reported.
"""

from fleet import main, until, within
from tool_scenes import CONTROL, HandFleet


def check():
    fleet = HandFleet(racks=1, hosts_per_rack=4, power_probe=False)
    fleet.start()
    fleet.fill(list(fleet.hosts)[1:])
    roll = fleet.roll(max_hosts_down=1)
    (canary,) = until(fleet.due, "the canary", 60)
    if CONTROL:
        fleet.flash(canary)
        until(lambda: fleet.host(canary)["state"] == "in_service", "its opening", 60)
        fleet.fault("crash", canary)
    else:
        fleet.hosts[canary].power_off()
    until(lambda: not fleet.host(canary)["reachable"], "its silence", 60)
    fleet.post(roll + "/cancel")
    until(lambda: fleet.has_stopped(roll), "the end", 60)
    roll = fleet.roll(max_hosts_down=1, must_fit=False)
    if second := within(10, fleet.due):
        return (
            f"{second[0]} is offered for the patch from which the canary {canary} has not come back"
        )
    assert canary in fleet.get(roll)["reason"], fleet.story(roll)
    fleet.post(f"hosts/{canary}/skip")
    until(fleet.due, "the next canary", 60)


main(check)
