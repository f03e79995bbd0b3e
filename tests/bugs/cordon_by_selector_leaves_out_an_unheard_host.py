"""`ferry host cordon --selector` exits with 0, and says nothing of a host that it has left out.

The store was lost while that host was down, so its labels are not known. A job with the same selector is refused with 409.
The host returns in service, and is given a guest. With `control` the store is kept.
With `api` it is `GET /v1/hosts?selector=` that must tell of the host.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=3)
    for name in ("r0h0", "r0h1"):
        fleet.hosts[name].flags["labels"] = "hardware=bad"
    fleet.start()
    power_on = fleet.hosts["r0h1"].power_off()
    if not CONTROL:
        empty_the_store(fleet)
    heard = lambda: [h["reachable"] for h in fleet.call("GET", "/v1/hosts")[1].get("items", [])]
    until(lambda: heard() == [True, False, True], "the other hosts", 60)
    if "api" in sys.argv:
        # The old store's leader may still answer, and knows the labels.
        is_forgotten = lambda: not int(fleet.get("hosts/r0h1").get("incarnation", 0))
        until(lambda: is_forgotten() and heard() == [True, False, True], "the next leader", 60)
        page = fleet.get("hosts?selector=hardware=bad")
        assert [host["id"] for host in page.pop("items")] == ["r0h0"]
        assert "undecided_hosts" not in fleet.get("hosts?selector=hardware=bad,name!=r0h1")
        return page.get("undecided_hosts") != ["r0h1"] and f"the list says nothing of r0h1: {page}"
    listed = must_ferry(fleet, "hosts --selector hardware=bad")
    done = fleet.ferry("host cordon --selector hardware=bad")
    power_on()
    until(lambda: all_hosts_heard(fleet), "the host to return", 60)
    state = fleet.get("hosts/r0h1")["state"]
    if done.returncode == 0 and state == "in_service":
        fleet.boot("db", "r0h1")
        return f"r0h1 has that label and was given a guest, after the cordon exited with 0 and said only: {done.text.strip()}"
    if "r0h1" not in listed or "r0h1" not in done.text or "r0h0: cordoned" not in done.text:
        return f"the list and the cordon should tell of both hosts: {listed!r}, {done.text!r}"


main(check)
