"""`ferry enrol all --selector` exits with 0, and says nothing of a host that it has left out (P40).

The store was lost while that host was down, so its labels are not known. With `control` the store is kept.
"""

from fleet import Fleet, main, until
from promise_scenes import CONTROL, empty_the_store


def check():
    fleet = Fleet(racks=1, hosts_per_rack=3)
    for name in ("r0h0", "r0h1"):
        fleet.hosts[name].flags["labels"] = "hardware=bad"
    fleet.start()
    fleet.hosts["r0h1"].power_off()
    heard = lambda: [h["reachable"] for h in fleet.call("GET", "/v1/hosts")[1].get("items", [])]
    if not CONTROL:
        empty_the_store(fleet)
    is_ready = lambda: CONTROL or not int(fleet.get("hosts/r0h1").get("incarnation", 0))
    until(lambda: heard() == [True, False, True] and is_ready(), "the other hosts", 60)
    until(lambda: heard() == [True, False, True], "the next leader", 60)
    done = fleet.ferry("enrol all --selector hardware=bad")
    if done.returncode == 0 and "r0h1" not in done.text:
        return f"r0h1 has that label and was left out, and the command exited with 0 and said only {done.text!r}"


main(check)
