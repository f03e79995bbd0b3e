"""A held roll's waiting pre-copy keeps its place in a budget, so an urgent evacuation waits for as long as the hold lasts.

Breaks P104 and P73; rolls.md, "Moves that are waiting in its way are aborted".

Scene: two databases share a budget of one. One is being pre-copied to a roll's canary when a guest hangs on a patched host, which holds the roll.
The other's host is then evacuated urgently. With `control` the budget is two.
"""

import os
import signal

from fleet import main, until, within
from promise_scenes import CONTROL, moves, say
from roll_scenes import RolledFleet

BUDGET = {"name": "quorum", "selector": "tier=db", "max_moving": 2 if CONTROL else 1}


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=5, rules={"budgets": [BUDGET]})
    fleet.start()
    assert fleet.outcome(fleet.roll(["r0h0"], soak_s=0), 40)["state"] == "completed"
    fleet.boot("other", "r0h0", 4)
    for name, host in (("db1", "r0h3"), ("db2", "r0h2")):
        fleet.boot(name, host, 16, more={"labels": ["tier=db"]}, accesses_per_s=20)
    roll = fleet.roll(["r0h1", "r0h2"], soak_s=600, mode="hybrid", bandwidth_mbit=8)
    until(lambda: [m for m in moves(fleet) if m["bytes_done"]], "a pre-copy to the canary", 40)
    os.kill(fleet.lives_of("other")[0].pid, signal.SIGSTOP)
    until(lambda: fleet.get(roll).get("held"), "the hold", 30)
    rescue = fleet.job("evacuate", hosts=["r0h3"], urgent=True)
    if not within(20, lambda: fleet.get("vms/db1")["host"] != "r0h3"):
        say([(m["vm"], m["state"], m["bytes_done"]) for m in moves(fleet, "active=true")])
        return (
            f"after 20 s the rescue is {fleet.story(rescue)}, and the roll is {fleet.story(roll)}"
        )


if __name__ == "__main__":
    main(check)
