"""A move stays `lost` with no page missing, and yet lists missing ranges.

Its source is wrongly declared dead, and its guest is deleted as lost. Before the destination hears of that, the source
returns and the move completes. The loss of a guest that is being deleted is not retracted, but its count is overwritten.

Breaks P7 of tests/promises/README.md. Cause: `Observer::note_figures` sets `pages_missing`, and leaves `missing_ranges`.
"""

from admitted_rig import *


def check():
    fleet = HeldFleet(["postcopy"], racks=1)
    fleet.start()
    fleet.boot("vm", "r0h0", accesses_per_s=5)
    fleet.move("vm", "r0h1")
    vm = fleet.get("vms/vm")
    move = lambda: fleet.get(f"migrations/{vm['migration']}")
    until(lambda: move()["state"] == "postcopy", "the handover")
    crash = fleet.fault("crash", "r0h0")
    until(lambda: fleet.get("hosts/r0h0")["state"] == "unreachable", "the source's silence")
    fleet.post("hosts/r0h0/declare-dead")
    until(lambda: move().get("missing_ranges"), "the loss", 60)

    cut = fleet.injector.inject(scenario.Fault(do="cut"), [("c0", "r0h0"), ("c0", "r0h1")])
    until(lambda: not fleet.get("hosts/r0h1")["reachable"], "the destination's silence")
    fleet.must("DELETE", f"/v1/vms/{vm['uid']}")
    fleet.release()
    crash.end()
    fleet.feed.wait("finished", 60)
    cut.end()
    until(lambda: fleet.call("GET", f"/v1/vms/{vm['uid']}")[0] == 404, "the deletion", 60)
    shown = move()
    if (listed := sum(shown.get("missing_ranges", [])[1::2])) != shown.get("pages_missing", 0):
        return f"the move is {shown['state']} with {shown.get('pages_missing')} pages missing, and ranges of {listed}"


main(check)
