"""An election between the moves that make room fails an evacuation whose dry run fitted, after a bystander has been moved in vain.

Breaks P13 and P159: "A guest steps aside only if a host can then be emptied".

Scene: the cell is very full, and the evacuation of r0h0 needs guests to step aside, one at a time. The controller is restarted during the first move.
With `control` it is left alone.

Cause: the plan is only in the leader's memory (`owed_steps` in core/fleet/model/model.h), and the greedy search does not find it again from halfway.
"""

from admitted_rig import CONTROL, HeldFleet
from fleet import ENDED, main, until, within

SCENE = [[6, 5], [7, 3, 2], [9, 4], [9, 3]]  # each host's guests, in sixteenths of a host


def check():
    fleet = HeldFleet(["half"], racks=1, hosts_per_rack=len(SCENE), host_memory_mib=64)
    fleet.start()
    for host, sizes in enumerate(SCENE):
        for size in sizes:
            fleet.boot(f"g{len(fleet.workloads)}", f"r0h{host}", 4 * size, accesses_per_s=20)
    dry_run = fleet.ferry("evacuate r0h0 --max-in-flight 1 --dry-run")
    assert dry_run.returncode == 0, dry_run.text
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"], max_in_flight=1)["id"]
    shown = lambda: fleet.get(f"jobs/{job}")
    until(lambda: fleet.held, "the first move", 30)
    if not CONTROL:
        fleet.controllers["c0"].restart()
    fleet.release()
    if not within(100, lambda: shown()["state"] in ENDED) or shown()["state"] != "completed":
        return f"the dry run fitted, but after {shown()['vms']['moved']} moves and an election the job is {shown()['state']}: {shown().get('reason')}"


main(check)
