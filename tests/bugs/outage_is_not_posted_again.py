"""The store is away for over a minute, while the webhook's receiver answers 503. Both return. The receiver gets `cleared`, and never the `critical` before it.

Breaks P39 ("every event that they ask for, in order and at least once"). With `control` the receiver returns first.
Cause, before the fix: EventLog::add_unstored() keeps only the latest event, so `cleared` replaces one that was not delivered.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2)
    pager = Endpoint(fleet, "r0h0")
    fleet.start()
    told = lambda: [
        e["state"] for e in pager.taken if e.get("concern", {}).get("kind") == "store_unreachable"
    ]
    until(lambda: pager.taken, "the first events", 60)
    time.sleep(3)
    controller = fleet.controllers["c0"]
    controller.stop_store()
    time.sleep(5)
    pager.working = False
    until(lambda: pager.refused, "the outage's post", 120)
    if CONTROL:
        pager.working = True
        until(told, "the page", 60)
    controller.boot()
    until(lambda: all_hosts_heard(fleet), "the store", 60)
    time.sleep(2)
    pager.working = True
    until(lambda: "cleared" in told(), "the outage's end", 90)
    if "critical" not in told():
        return "the pager was told that an outage of the store had cleared, and never of the outage"


main(check)
