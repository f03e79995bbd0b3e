"""With --migrations-kept=1, moves that end together leave the history before their after-move commands are noted."""

from promise_scenes import *

RUNS = sandbox.ROOT / "runs"


def check():
    flags = {
        "before-move-command": shell_script("before", f"echo before $1 >>{RUNS}"),
        "after-move-command": shell_script("after", f"echo after $1 >>{RUNS}"),
        "migrations-kept": 5000 if CONTROL else 1,
    }
    fleet = Fleet(racks=1, hosts_per_rack=3, flags=flags)
    fleet.start()
    for number in range(24):
        fleet.post("vms", id=f"vm{number}", host="r0h0", memory_mib=2, workload={"pattern": "idle"})
    until(lambda: len(fleet.get("vms?state=running")["items"]) == 24, "the guests", 60)
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"], fill=True)["id"]
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "completed", "the job", 90)
    owed = lambda: RUNS.read_text().count("before") - RUNS.read_text().count("after")
    if not within(15, lambda: owed() == 0):
        return f"{owed()} of 24 guests never get their after-move command"


main(check)
