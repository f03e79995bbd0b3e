"""A roll of two cells has its max_in_flight lowered to 1 once its first cell is through. A skipped host is then retried in each cell.

The two cells then move a guest each, at once. Breaks P120 and P61. With `control` the roll has that ceiling from the start.
Cause: change_for (jobs/shares.cc) sets takes_turns only for the part that is through. So the other keeps its share when it is through
in its turn, though the first then takes that share over (take_another_turn, jobs/turns.cc).
"""

from fleet import main, until, within
from promise_scenes import CONTROL, KeyedFleet, most_at_once


def check():
    fleet = KeyedFleet(["half"], racks_per_cell=1, hosts_per_rack=3)
    fleet.start()
    for rack in ("r0", "r1"):
        fleet.boot(f"db-{rack}", f"{rack}h0", 8)
    request = {"kind": "rolling", "hosts": ["r0h0", "r1h0", "r1h1"], "patch_level": "new"}
    limits = {"canary_hosts": 0, "max_hosts_down": 2, "max_in_flight": 1 if CONTROL else 2}
    roll = "jobs/" + fleet.post("jobs", **request, **limits, not_before=4e9)["id"]
    for host in ("r0h0", "r1h0"):
        fleet.post(f"hosts/{host}/skip")
    fleet.post(roll + "/change", not_before=1)
    until(lambda: fleet.get("hosts/r1h1")["safe_to_reboot"], "r1h1's turn", 60)
    if not CONTROL:
        lower = lambda: fleet.call("POST", f"/v1/{roll}/change", {"max_in_flight": 1})[0] == 200
        until(lower, "the first cell to be through", 60)
    fleet.post("hosts/r0h0/retry")
    fleet.reboot("r1h1", "new")
    until(lambda: fleet.held, "the first cell's move", 60)
    fleet.post("hosts/r1h0/retry")
    if within(8, lambda: len(fleet.held) > 1):
        return f"with max_in_flight 1, {most_at_once(fleet)} guests are split at once"


main(check)
