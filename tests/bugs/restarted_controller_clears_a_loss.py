"""A guest is lost, and paged. The first controller restarts, and tells the pager that the concern has cleared.

The guest is still lost. The first controller speaks for all, and compares what the events have announced with what it sees.
It has just started, so it has seen nothing yet of a cell whose new leader is not ready, and takes that for an end.
With `control` it is the last controller that restarts.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=3, controllers=3)
    pager = Endpoint(fleet, "r0h1")
    fleet.start()
    fleet.boot("db", "r0h0")
    fleet.hosts["r0h0"].kill_guest("db")
    told = lambda: [e for e in pager.taken if e.get("concern", {}).get("kind") == "guest_lost"]
    until(told, "the page", 30)
    fleet.hosts["r0h2"].power_off()  # as in any roll; a new leader waits a moment for it
    for _ in range(2):
        controller = fleet.controllers["c2" if CONTROL else "c0"]
        controller.crash()()
        time.sleep(4)
        until(lambda: fleet.call("GET", "/v1/vms/db")[1].get("state") == "lost", "an answer", 60)
        if cleared := [e for e in told() if e["state"] == "cleared"]:
            return f"db is still lost, and after a restart of {controller.name} the pager was told: {cleared[0]['message']}"


main(check)
