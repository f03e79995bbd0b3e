"""A controller restarts while the store and a webhook's receiver are both away. The receiver is later told only that the outage has cleared (P39)."""

from promise_scenes import *


def check():
    fleet = Fleet(racks=1)
    pager = Endpoint(fleet, "r0h0")
    (state := sandbox.ROOT / "state").mkdir()
    os.environ["STATE_DIRECTORY"] = str(state)
    fleet.start()
    is_outage = lambda event: event.get("concern", {}).get("kind") == "store_unreachable"
    got = lambda: [event["state"] for event in pager.taken if is_outage(event)]
    until(lambda: pager.taken, "the first post", 60)
    time.sleep(3)
    controller = fleet.controllers["c0"]
    controller.stop_store()
    time.sleep(5)
    pager.working = False
    until(lambda: pager.refused, "the post of the outage", 120)
    controller.restart()
    controller.boot()
    until(lambda: all_hosts_heard(fleet), "the store", 60)
    pager.working = True
    until(lambda: "cleared" in got(), "the post of its end", 90)
    if "critical" not in got():
        return f"the pager got only {got()}"


main(check)
