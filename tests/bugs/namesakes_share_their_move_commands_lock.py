"""Two guests of one name, in two cells, must each get their before-move and after-move commands.

They had one lock between them, with room for one waiter. Here each before-move command waits until the other has begun.
The second guest gets the name while the first one's host is wrongly declared dead.
"""

from promise_scenes import *


def check():
    runs = sandbox.ROOT / "runs"
    runs.touch()
    both = f"test $(grep before {runs} | sort -u | wc -l) = 2"
    before = f"echo before $FERRY_VM_UID >>{runs}; until {both}; do sleep 0.1; done"
    flags = {
        "before-move-command": shell_script("before", before),
        "after-move-command": shell_script("after", f"echo after $FERRY_VM_UID >>{runs}"),
    }
    fleet = Fleet(racks_per_cell=1, flags=flags)
    fleet.start()
    fleet.boot("vm", "r0h0")
    away = fleet.fault("crash", "r0h0")
    until(lambda: not fleet.get("hosts/r0h0")["reachable"], "the host to be missed", 60)
    must_ferry(fleet, "host declare-dead r0h0 --yes")
    until(lambda: fleet.get("vms/vm")["state"] == "lost", "the guest to be called lost", 60)
    must_ferry(fleet, "vm delete vm --yes")
    fleet.boot("vm", "r1h0")
    away.end()
    running = lambda: fleet.get("vms?state=running")["items"]
    until(lambda: len(running()) == 2, "both guests", 60)
    fleet.post("hosts/r0h0/uncordon")
    for vm in running():
        fleet.post("jobs", kind="migrate", vm=vm["uid"])
    done = lambda: {line for line in runs.read_text().splitlines() if line.startswith("after")}
    if not within(40, lambda: len(done()) == 2):
        return f"of two guests with one name, {len(done())} got an after-move command"


main(check)
