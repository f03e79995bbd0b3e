"""A guest that was announced as lost and deleted runs again, and no event says so (P30, P48, P39; openapi.yaml, Vm.state).

Scene: a silent host is wrongly declared dead, and its lost guest is deleted. The host returns, and the guest is listed as running.
Its last event, which is all that a webhook knows, stays `deleted`. With `control` it is not deleted, and the retraction is announced.

With `presumed` the guest is only presumed lost, and that too stays its last event.

Cause: Reconciler::announce (core/fleet/status/reconciler.cc) tells only of a change of `life`, and a guest that is learned from a report has none.
"""

import signal
import sys

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, must_ferry


def check():
    is_presumed = "presumed" in sys.argv
    fleet = Fleet(flags={"presume-lost-after-s": 3 if is_presumed else None})
    fleet.start()
    fleet.boot("web", "r0h0")
    agent = fleet.hosts["r0h0"].process
    agent.send_signal(signal.SIGSTOP)
    until(lambda: not fleet.get("hosts/r0h0")["reachable"], "the silence", 30)
    if not is_presumed:
        fleet.post("hosts/r0h0/declare-dead")
    until(
        lambda: fleet.get("vms/web")["state"] == "presumed_" * is_presumed + "lost", "the loss", 30
    )
    if not CONTROL and not is_presumed:
        must_ferry(fleet, "vm delete web")
    agent.send_signal(signal.SIGCONT)
    until(
        lambda: fleet.call("GET", "/v1/vms/web")[1].get("state") == "running", "web to return", 30
    )
    told = lambda: [event["state"] for event in fleet.get("events?kind=vm&vm=web")["items"]]
    if not within(30, lambda: told()[-1] == "running"):
        return f"web is running, but its events are {told()}"


if __name__ == "__main__":
    main(check)
