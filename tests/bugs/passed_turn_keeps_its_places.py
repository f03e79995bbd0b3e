"""A roll with the default limits covers two cells. One host's agent in the first is down for 25 s. The roll then never ends, and raises no concern.

Two patched hosts wait for that host's guest to soak with, and so use both places that the canary has earned. The cell passes its idle
turn (jobs/turns.cc), but lends no place (share_places in jobs/guard.cc). The next cell keeps the turn and awaits a place, which counts
as progress. The first can't free one without the turn. Breaks P54, P166 and P89. With `control` the agent is down for 5 s.
"""

from fleet import main, until, within
from promise_scenes import CONTROL, all_hosts_heard, say
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(hosts_per_rack=4, racks_per_cell=1, flags={"stuck-after-s": 5})
    fleet.start()
    for host in ("r0h2", "r0h3", "r1h3"):
        fleet.boot(f"on-{host}", host)
    roll = fleet.roll(soak_s=1)
    until(lambda: fleet.flashes, "the canary", 30)
    start = fleet.hosts["r0h3"].crash()
    within(5 if CONTROL else 25, lambda: fleet.flashes[-1]["host"] >= "r1")
    start()
    until(lambda: all_hosts_heard(fleet), "the host", 30)
    flashed = len(fleet.flashes)
    if not within(20, lambda: len(fleet.flashes) > flashed):
        concerns = [one["kind"] for one in fleet.get("status").get("concerns", [])]
        return f"all hosts have been well for 20 s, and the roll stands at {flashed} of 8: {fleet.story(roll)}; concerns: {concerns}"
    say([flash["host"] for flash in fleet.flashes])
    if fleet.outcome(roll, 60)["state"] != "completed":
        return f"the roll is {fleet.story(roll)}"


main(check)
