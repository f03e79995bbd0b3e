"""`/v1/status` shows a cell's term without its leader, if that leader has just been elected again.

Spoiling the cell's fence ends its term. The controller that is asked sleeps through the election.
"""

import itertools
import json
import signal

from control_scenes import Plane
from fleet import main, until
from tests.integration.rigs.store_cluster import encoded

FOREIGN_FENCE = {"key": encoded("ferry/cells/a/fence"), "value": encoded("another/0")}
NAMES = (f"new{number}" for number in itertools.count())


def ask_after_an_election(plane):
    """The leader and the cell as shown. None if another was elected, or the sleep was too long."""
    plane.wait_until_whole()
    before = plane.leaders()["a"]
    asked = next(name for name in plane.addresses if name != before["leader"])
    api, sleeper = plane.client(before["leader"]), plane.client(asked)

    def next_term():
        # Only a write meets the fence, and a new leader may refuse a request as late.
        api.try_call("POST", "/v1/vms", {"id": next(NAMES), "memory_mib": 64})
        cell = api.get("/v1/status")["cells"][0]
        return cell.get("term", 0) > before["term"] and cell

    sleeper.get("/v1/status")
    plane.signal(asked, signal.SIGSTOP)
    plane.store.insist("s0", "kv/put", FOREIGN_FENCE)
    after = until(next_term, "the next term", 60)
    sleeper.connection.request("GET", "/v1/status", headers=sleeper.headers)
    plane.signal(asked, signal.SIGCONT)
    shown = json.load(sleeper.connection.getresponse())["cells"][0]
    is_staged = after.get("leader") == before["leader"] and shown.get("term") == after["term"]
    return is_staged and (before["leader"], shown)


def check():
    plane = Plane(["a"])
    leader, shown = until(lambda: ask_after_an_election(plane), "a leader's next term", 150)
    if shown.get("leader") != leader:
        return f"{leader} was elected again, and its cell was shown as {shown}"


main(check)
