"""A host fails in its soak, is retried, and is given to another cell before it has passed. The next roll counts it as patched, and completes.

With `control` its agent only restarts, and the next roll patches it again.

Breaks P68, P72 and P118. Cause: `take_over` (controller/cells/arrivals.cc) carried a failure only with a cordon, and a retry lifts the cordon.
"""

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    right, host = credentials.HOSTS_FILE.read_text(), fleet.hosts["r0h0"]
    shown = lambda: [one for one in fleet.get("hosts")["items"] if one["id"] == "r0h0"]
    roll = lambda soak_s: fleet.post(
        "jobs", kind="rolling", hosts=["r0h0"], patch_level="new", soak_s=soak_s
    )
    state = lambda job: fleet.get(f"jobs/{job['id']}")["state"]
    first = roll(600)
    until(lambda: shown()[0]["state"] == "patching", "the host's turn", 30)
    fleet.post(f"jobs/{first['id']}/pause")
    fleet.reboot("r0h0", level="new")
    until(lambda: fleet.get(f"jobs/{first['id']}")["hosts"]["done"] == 1, "its soak", 60)
    fleet.reboot("r0h0")
    until(lambda: "failed in a roll" in shown()[0].get("reason", ""), "the failure", 60)
    fleet.post("hosts/r0h0/retry")
    fleet.post(f"jobs/{first['id']}/cancel")
    until(lambda: state(first) in ENDED, "the roll's end", 30)

    cell = "cell0" if CONTROL else "cell1"
    credentials.HOSTS_FILE.write_text(right.replace("r0h0 r0 cell0", f"r0h0 r0 {cell}"))
    reload_controllers(fleet)
    host.flags["cell"] = cell
    host.restart()
    until(lambda: cells_with(fleet, "r0h0") == [cell] and all_hosts_heard(fleet), cell, 60)
    before = shown()[0]
    second = roll(0)
    until(lambda: state(second) in ENDED or shown()[0]["state"] == "patching", "the next roll", 60)
    if state(second) == "completed":
        return (
            f"r0h0 failed in its soak. In {cell} it is {before['state']} ({before.get('reason')}), "
            "and the next roll completed with it as patched"
        )


main(check)
