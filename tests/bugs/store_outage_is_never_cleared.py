"""A controller pages that the store is out of reach, and is restarted. The store returns, and no `cleared` is ever sent.

That page passes through no store, so only the process that sent it knows that it is open.
With `control` the controller is not restarted.
"""

from promise_scenes import *


def check():
    os.environ["STATE_DIRECTORY"] = str(sandbox.ROOT)  # as its systemd unit does
    fleet = Fleet(racks=1, hosts_per_rack=2)
    pager = Endpoint(fleet, "r0h1")
    fleet.start()
    controller = fleet.controllers["c0"]
    told = lambda: [
        e["state"] for e in pager.taken if e.get("concern", {}).get("kind") == "store_unreachable"
    ]
    controller.stop_store()
    until(told, "the page", 90)
    if not CONTROL:
        controller.crash()()
    controller.boot()
    until(lambda: all_hosts_heard(fleet), "the store to return", 60)
    if not within(15, lambda: "cleared" in told()):
        return f"the store works again, and the pager has been told only {told()}"


main(check)
