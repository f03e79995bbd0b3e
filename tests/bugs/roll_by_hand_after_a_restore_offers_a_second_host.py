"""A roll has no patch command, and a backup from before it is restored while the operator is flashing its canary.

The canary is heard, and says that it is getting that patch. The roll is submitted again, as the runbook says, with one host down at
most. It calls a second host safe to patch at once. Breaks P70, and the ceiling on hosts down. With `control` nothing is restored.
Cause: with no patch lock, counts_as_down (jobs/patching.cc) overlooks a host in a forgotten patch. Nor does that host go first, since
has_untried_patch (jobs/guard.cc) is false until it shows the new level.
"""

from admitted_rig import CONTROL, all_hosts_heard, back_up, restore
from fleet import Fleet, main, until, within


def check():
    fleet = Fleet(racks=1, hosts_per_rack=4)
    fleet.start()
    for host in list(fleet.hosts)[1:]:
        fleet.boot(f"web-{host}", host)
    back_up(fleet)
    request = {"kind": "rolling", "hosts": ["all"], "patch_level": "new", "max_hosts_down": 1}
    is_safe = lambda host: fleet.ferry(f"host safe-to-reboot {host}").returncode == 0
    listed = lambda: [host["id"] for host in fleet.get("hosts?state=patching")["items"]]
    offered = lambda: set(filter(is_safe, listed()))
    roll = fleet.post("jobs", **request)["id"]
    (canary,) = until(offered, "the canary", 60)
    if not CONTROL:
        restore(fleet)
        until(lambda: fleet.call("GET", f"/v1/jobs/{roll}")[0] == 404, "the restored store", 60)
        until(lambda: all_hosts_heard(fleet), "the hosts", 60)
        fleet.post("jobs", **request)
    if second := within(10, lambda: offered() - {canary}):
        return f"{second.pop()} is offered for its patch while the canary {canary} is still down"


main(check)
