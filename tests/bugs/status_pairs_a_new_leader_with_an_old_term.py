"""`/v1/status` gives a cell's new leader with its last leader's term, so one term is shown with two leaders (P19).

One cell's leader is frozen, so the answer waits. Meanwhile the other cell, which has answered, passes to a new leader.
"""

import json
import signal
from concurrent.futures import ThreadPoolExecutor

from fleet import main, until
from tests.integration.rigs.control_plane import ControlPlane
from tests.lab import sandbox, system


def cells_in(status):
    return {cell["id"]: cell for cell in status["cells"]}


def led_apart(plane):
    """The cells, once all controllers are up and two of them lead one each."""
    status = plane.client().get("/v1/status")
    leaders = {cell.get("leader") for cell in status["cells"]} - {None}
    return len(status["controllers"]) == 3 and len(leaders) == 2 and cells_in(status)


def ask_across_an_election(plane):
    """Cell b before and in such an answer, or None if the answer did not span the election."""
    before = until(lambda: led_apart(plane), "two leaders", 60)
    slow, leaving = before["a"]["leader"], before["b"]["leader"]
    (asked,) = set(plane.addresses) - {slow, leaving}
    elections = lambda: plane.log(asked).read_text().count(f"{asked} leads cell b in term")
    earlier, waiting, other = elections(), plane.client(asked), plane.client(asked)
    waiting.get("/v1/status")
    plane.signal(slow, signal.SIGSTOP)
    waiting.connection.request("GET", "/v1/status", headers=waiting.headers)
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(lambda: json.load(waiting.connection.getresponse()))
        other.call("GET", "/v1/hosts?cell=b")  # it follows the first question to that leader
        plane.signal(leaving, signal.SIGTERM)
        until(lambda: answer.done() or elections() > earlier, "an election", 60)
        is_across = not answer.done()
        after = cells_in(answer.result())["b"]
    plane.signal(slow, signal.SIGCONT)
    plane.processes.pop(leaving).wait()
    plane.start_controllers(leaving)
    return is_across and after.get("term") == before["b"]["term"] and (before["b"], after)


def check():
    system.run("ip", "link", "set", "lo", "up")
    plane = ControlPlane(sandbox.ROOT, {"ha": ("ra", "a"), "hb": ("rb", "b")})
    plane.__enter__()  # the sandbox ends every process
    old, new = until(lambda: ask_across_an_election(plane), "an answer across an election", 150)
    if new.get("leader") != old["leader"]:
        return f"term {old['term']} was shown with {old['leader']}, then with {new.get('leader')}"


main(check)
