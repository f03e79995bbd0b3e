"""A second guest is lost just as the first lost one is deleted. No concern event tells of it.

A concern is announced again only if its count has risen since the last look, so one subject can take another's place in silence.
A pager that takes `concern:critical`, as in controller.md, never hears the second guest's name.
With `control` three seconds lie between the two.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2)
    fleet.start()
    names = [f"db{index}" for index in range(4)]
    for name in names:
        fleet.boot(name, "r0h0", mib=4)
    paged = lambda vm: any(
        vm in e.get("concern", {}).get("subjects", []) and e["state"] == "critical"
        for e in events(fleet)
    )
    fleet.hosts["r0h0"].kill_guest(names[0])
    until(lambda: paged(names[0]), "the first page", 30)
    for old, new in zip(names, names[1:]):
        fleet.must("DELETE", "/v1/vms/" + fleet.get(f"vms/{old}")["uid"])
        time.sleep(3 * CONTROL)
        fleet.hosts["r0h0"].kill_guest(new)
        until(lambda: fleet.get(f"vms/{new}")["state"] == "lost", "the loss", 30)
        if not within(15, lambda: paged(new)):
            return f"{new} is lost and `ferry status` lists it, but no concern event has named it"


main(check)
