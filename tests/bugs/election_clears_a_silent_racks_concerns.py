"""A rack is silent, and the leader is restarted. The pager is told that a trouble in that rack has cleared, though nothing has changed.

`sick`: a guest is unresponsive. That critical concern goes for as long as its host is silent, and only a notice is left.
`paused`: a split guest's move is paused. That concern comes back a moment later, with its grace afresh. Both break P89.
With `control` there is no election.
"""

import os
import signal
import sys

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, Endpoint, leader_of, moves, must_ferry

from tests.lab.plan import scenario

SICK = "sick" in sys.argv
KIND = "guest_disobeys" if SICK else "moves_paused"


def check():
    fleet = Fleet(controllers=3)
    pager = Endpoint(fleet, "r1h0")
    fleet.start()
    fleet.boot("db", "r0h0", mib=64)
    has_it = lambda: KIND in [concern["kind"] for concern in fleet.get("status")["concerns"]]
    told = lambda: [e["state"] for e in pager.taken if e.get("concern", {}).get("kind") == KIND]
    if SICK:
        os.kill(fleet.hosts["r0h0"].guests()[0][2], signal.SIGSTOP)
        until(has_it, "the concern", 30)
    else:
        must_ferry(fleet, "migrate db --to r0h1 --mode postcopy --bandwidth-mbit 10 --detach")
        until(lambda: moves(fleet, "state=postcopy"), "the handover", 30)
    fleet.injector.inject(scenario.Fault(do="cut"), [("r0h0", "r0h1")])
    until(told, "the page", 30)
    fleet.injector.inject(scenario.Fault(do="cut"), ["r0"])
    until(lambda: len(fleet.get("hosts?state=unreachable")["items"]) == 2, "the silence", 30)
    assert not within(3, lambda: not has_it())
    if not CONTROL:
        leader_of(fleet).restart()
    if within(12, lambda: "cleared" in told()):
        left = [
            (concern["kind"], concern["severity"]) for concern in fleet.get("status")["concerns"]
        ]
        return f"nothing was mended, but after the election {KIND} is announced as cleared; what is left is {left}"


main(check)
