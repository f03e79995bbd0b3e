"""A verification that was accepted while its host's agent was down is undone by a change of leader. So is its result.

Breaks "never lose data that was confirmed as saved": a guest that had been found corrupt no longer showed it.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    fleet.boot("vm", "r0h0")

    # It is refused once the host is missed, so on a slow machine the scene may have to be set again.
    def ask_while_away():
        until(lambda: fleet.get("vms/vm")["state"] == "running", "the host", 60)
        away = fleet.fault("crash", "r0h0")
        if fleet.call("POST", "/v1/vms/vm/verify")[0] in (200, 202):
            return away
        away.end()

    away = until(ask_while_away, "the request to be accepted", 60)
    fleet.controllers["c0"].restart()
    away.end()
    result = lambda: fleet.get("vms/vm").get("verification", {}).get("result")
    until(lambda: result() != "pending", "the verification's end", 60)
    if not (first := result()):
        return "a verification was accepted, and is gone after an election"
    fleet.controllers["c0"].restart()
    if result() != first:
        return f"a verification's result was {first}, and is {result()} after an election"


main(check)
