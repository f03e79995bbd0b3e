"""A roll halts for its patch after its canary has passed, and is cancelled, so the hosts with that patch are a last resort. Their cell is then merged into another.

New guests now go to a host with the bad patch first, though unpatched hosts have room. Breaks P85 and rolls.md ("After a halt"). With `control` the other cell is merged into theirs.
Cause: `is_last_resort` (jobs/guard.cc) goes by the cell's own jobs, and `take_over_holds` (model/host_record.cc) carries nothing of that verdict.
"""

import signal

import time

from admitted_rig import CONTROL
from fleet import credentials, main, shell_script, until
from promise_scenes import must_ferry
from roll_scenes import RolledFleet


def check():
    health = shell_script("health", 'test "$1" = r0h0')
    fleet = RolledFleet(racks_per_cell=1, flags={"health-command": health})
    fleet.start()
    fleet.boot("web", "r0h1", 4)
    for host in ("r1h0", "r1h1"):
        fleet.boot(f"on-{host}", host, 64)
    roll = fleet.roll(["r0"], soak_s=1)
    assert fleet.outcome(roll, 60).get("halted") and len(fleet.flashes) == 2
    must_ferry(fleet, f"job cancel {roll[5:]}")

    old, new = ("cell1", "cell0") if CONTROL else ("cell0", "cell1")
    credentials.HOSTS_FILE.write_text(credentials.HOSTS_FILE.read_text().replace(old, new))
    fleet.controllers["c0"].process.send_signal(signal.SIGHUP)
    for host in fleet.hosts.values():
        if host.flags["cell"] == old:
            host.flags["cell"] = new
            host.restart()
    is_there = lambda host: host["reachable"] and host["cell"] == new
    until(lambda: sum(map(is_there, fleet.get("hosts")["items"])) == 4, "the hosts", 60)
    time.sleep(3)
    fleet.boot("fresh", None, 4, more={"cell": new})
    if fleet.get("vms/fresh")["host"] == "r0h0":
        return "a new guest went to r0h0, which has the patch that halted its roll, though two unpatched hosts have room"


main(check)
