"""A host fails its health command, and is given to another cell. The next roll counts it as patched, and completes.

With `control` its agent only restarts, and the next roll patches and checks it again.

Breaks P68, P72 and P118. Cause: `take_over` (controller/cells/arrivals.cc) carries the cordon, but not `patch_failure`.
"""

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    checks = sandbox.ROOT / "checks"
    health = shell_script("health", f"echo $1 >>{checks}; exit 1")
    fleet = Fleet(racks_per_cell=1, flags={"health-command": health})
    fleet.start()
    right, host = credentials.HOSTS_FILE.read_text(), fleet.hosts["r0h0"]
    shown = lambda: [one for one in fleet.get("hosts")["items"] if one["id"] == "r0h0"]
    roll = lambda: fleet.post("jobs", kind="rolling", hosts=["r0h0"], patch_level="new", soak_s=0)
    state = lambda job: fleet.get(f"jobs/{job['id']}")["state"]
    first = roll()
    until(lambda: shown()[0]["state"] == "patching", "the host's turn", 30)
    fleet.reboot("r0h0", level="new")
    until(lambda: "health command failed" in shown()[0].get("reason", ""), "the failure", 60)
    fleet.call("POST", f"/v1/jobs/{first['id']}/cancel")
    until(lambda: state(first) in ENDED, "the roll's end", 30)

    cell = "cell0" if CONTROL else "cell1"
    credentials.HOSTS_FILE.write_text(right.replace("r0h0 r0 cell0", f"r0h0 r0 {cell}"))
    reload_controllers(fleet)
    host.flags["cell"] = cell
    host.restart()
    until(lambda: cells_with(fleet, "r0h0") == [cell] and all_hosts_heard(fleet), cell, 60)
    time.sleep(2)
    before = shown()[0]
    second = roll()
    if within(10, lambda: state(second) == "completed") and len(checks.read_text().split()) == 1:
        return (
            f"r0h0 failed its only health check. In {cell} it is {before['state']} ({before.get('reason')}), "
            f"safe to reboot: {before['safe_to_reboot']}, and the next roll completed with it as patched"
        )


main(check)
