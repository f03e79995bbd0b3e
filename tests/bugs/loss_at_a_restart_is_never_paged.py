"""A guest is lost while the controller that announces concerns restarts. No concern event ever tells of it.

Earlier, 22 guests were lost and paged, and all but one have since been deleted. A concern that shrinks is not announced, so
the next controller takes the old event, with its 22 subjects, for what is still known. 2 is fewer than 22, so it says nothing.
With `again`, there are only two guests: both hang and are paged, one recovers, and it hangs again during the restart.
Breaks P89. With `control` there is no restart.
Cause, before the fix: Watch::announce() and has_gained() in src/programs/controller/status/watch.cc.
"""

from promise_scenes import *

AGAIN = "again" in sys.argv


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2)
    fleet.start()
    host, kind = fleet.hosts["r0h0"], "guest_disobeys" if AGAIN else "guest_lost"
    old = ["old0", "db"] if AGAIN else [f"old{index}" for index in range(22)]
    for name in {*old, "db"}:
        fleet.boot(name, "r0h0", mib=2)
    harm = lambda name: host.kill_guest(name, signal.SIGSTOP if AGAIN else signal.SIGKILL)
    pages = lambda: [e for e in events(fleet) if e.get("concern", {}).get("kind") == kind]
    listed = lambda: [
        name for c in fleet.get("status")["concerns"] if c["kind"] == kind for name in c["subjects"]
    ]
    for name in old:
        harm(name)
    until(lambda: any(e["concern"]["count"] == len(old) for e in pages()), "the first page", 60)
    for name in old[1:]:
        if AGAIN:
            host.kill_guest(name, signal.SIGCONT)
        else:
            fleet.must("DELETE", "/v1/vms/" + fleet.get(f"vms/{name}")["uid"])
    until(lambda: listed() == ["old0"], "the concern to shrink", 60)
    time.sleep(3)  # each controller looks once a second
    before = len(pages())
    outage = None if CONTROL else fleet.fault("crash", "c0")
    harm("db")
    if outage:
        time.sleep(5 * AGAIN)  # its agent takes that long to call it unresponsive
        outage.end()
    until(lambda: "db" in listed(), "the status to list db", 60)
    if not within(20, lambda: any("db" in e["concern"]["subjects"] for e in pages()[before:])):
        return f"`ferry status` lists db under {kind}, but no concern event has told of that"


main(check)
