"""A roll by hand is cancelled before its canary is touched. That host is uncordoned, and carries a guest again at its old level.

Later its agent is down for another reason, and the roll is submitted again. It patches no host at all, and says that this one "has not
come back from this patch". Breaks rolls.md (a host that falls silent before its patch does not hold up the others).
With `control` another host is the silent one.
Cause: untried_level outlives a return to service at the old level, and is_down_for_forgotten_roll (jobs/patching.cc) needs no more.
"""

from fleet import main, until, within
from tool_scenes import CONTROL, HandFleet


def check():
    fleet = HandFleet(racks=1, hosts_per_rack=4, power_probe=False)
    fleet.start()
    fleet.fill(list(fleet.hosts)[1:])
    roll = fleet.roll(max_hosts_down=1)
    (canary,) = until(fleet.due, "the canary", 60)
    fleet.post(roll + "/cancel")
    until(lambda: fleet.has_stopped(roll), "the end", 60)
    fleet.post(f"hosts/{canary}/uncordon")
    until(lambda: fleet.host(canary)["state"] == "in_service", "its opening", 60)
    fleet.boot("later", canary, 4)
    silent = "r0h3" if CONTROL else canary
    fleet.fault("crash", silent)
    until(lambda: not fleet.host(silent)["reachable"], "its silence", 60)
    roll = fleet.roll(max_hosts_down=1, must_fit=False)
    if not within(25, fleet.due):
        return f"no host is offered, and the roll is {fleet.story(roll)}"


main(check)
