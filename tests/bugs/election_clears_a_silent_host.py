"""A host is silent, and that is announced. Its cell changes its leader, and the concern is gone for a second.

A new leader is ready 1 s before it calls a host silent that it has never heard.
So `ferry status` said that nothing needed attention, and a pager was told that the concern had cleared.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=3, controllers=3)
    fleet.start()
    told = lambda: [e for e in events(fleet) if e.get("concern", {}).get("kind") == "hosts_silent"]
    come_back = fleet.hosts["r0h2"].crash()
    until(told, "the concern", 30)
    time.sleep(5)  # each controller looks once a second
    old = fleet.get("status")["cells"][0]
    fleet.controllers[old["leader"]].crash()
    missed = []

    def has_new_leader():
        code, status = fleet.call("GET", "/v1/status")
        cell = status["cells"][0] if code == 200 and status.get("cells") else {}
        if not cell.get("available") or cell.get("term", old["term"]) == old["term"]:
            return False
        if not any(concern["kind"] == "hosts_silent" for concern in status["concerns"]):
            missed.append(status["hosts"])
        return True

    until(has_new_leader, "the next leader", 60)
    within(4, lambda: has_new_leader() and False)
    if cleared := [e for e in told() if e["state"] == "cleared"]:
        return f"r0h2 is still silent, and after an election an event says: {cleared[0]['message']}"
    if missed:
        return f"after an election the status names no silent host, beside {missed[0]}"
    come_back()
    until(lambda: told()[-1]["state"] == "cleared", "the concern to clear", 60)


main(check)
