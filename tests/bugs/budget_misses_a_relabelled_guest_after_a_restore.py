"""Two guests with a budget of one are split at once, in two cells, after a restore while one agent is down.

The first was given its label after the backup. Its source is heard, and has the label, but its destination's agent is down.
The guest is shown with no label, and its move takes no place in the budget. Breaks P63, and the runbook ("Hosts remember ... their
guests' labels"). With `control` the source's agent is down instead.
Cause: relearn_labels (observe/observer.cc) reads only latest_copy(), which is never a source's image once that has handed over.
may_have_unknown_moves does not wait for one unheard host.
"""

from admitted_rig import back_up, restore
from fleet import main, time, until, within
from promise_scenes import CONTROL, KeyedFleet, most_at_once, must_ferry, write_rules


def check():
    rules = write_rules(budgets=[{"name": "quorum", "selector": "tier=db", "max_moving": 1}])
    fleet = KeyedFleet(["half"], racks_per_cell=1, flags={"rules-file": rules})
    fleet.start()
    fleet.boot("db-r0", "r0h0")
    fleet.boot("db-r1", "r1h0", more={"labels": ["tier=db"]})
    back_up(fleet)
    must_ferry(fleet, "vm label db-r0 tier=db")
    fleet.move("db-r0", "r0h1")
    fleet.fault("crash", "r0h0" if CONTROL else "r0h1")
    restore(fleet)
    time.sleep(3)  # or the next job may be taken for a restored one
    request = {"kind": "migrate", "vm": "db-r1", "destination": "r1h1"}
    until(lambda: fleet.call("POST", "/v1/jobs", request, "second")[0] == 201, "the second job", 90)
    if within(15, lambda: len(fleet.feed.find("started")) > 1):
        labels = fleet.get("vms/db-r0").get("labels", [])
        return f"with a budget of 1, {most_at_once(fleet)} of its guests are split at once; db-r0 has {labels}"


main(check)
