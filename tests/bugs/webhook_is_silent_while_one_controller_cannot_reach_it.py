"""One controller of three can't reach a webhook's address. A guest is lost, and nobody is paged for as long as that lasts.

Only the leader of the first cell posts, and it keeps that task however often it fails. The other two could reach the address.
`ferry status` does show the failure, to whoever looks without having been paged.

Breaks controller.md, Webhooks, with its first paragraph: one cut-off node stops a service that two healthy ones could give.
Cause: sender_in (src/programs/controller/api/webhooks.cc:109). Let the next controller post once the stored cursor has not moved for a while.
With `control` it is another controller that has no route.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2, controllers=3)
    pager = Endpoint(fleet, "r0h1")
    fleet.start()
    fleet.boot("db", "r0h0")
    until(lambda: pager.has(vm="db"), "the first events")
    time.sleep(6)  # cells have settled
    leader = fleet.get("status")["controllers"][0]  # which is the one that posts
    with system.inside(next(name for name in fleet.controllers if (name == leader) != CONTROL)):
        system.run(
            "ip", "rule", "add", "to", pager.address, "ipproto", "tcp", "dport", 8080, "unreachable"
        )
    fleet.hosts["r0h0"].kill_guest("db")
    until(lambda: fleet.get("vms/db")["state"] == "lost", "the loss")
    if not within(45, lambda: pager.has(vm="db", state="lost")):
        return f"45 s after a guest was lost no webhook has come, though only {leader} of 3 controllers can't reach its address"


main(check)
