"""The leader changes while a before-move command runs. The next leader runs the after-move command at once, so it ends first.

The before-move command here takes 8 s to drain a guest, and then marks it as out of service. The after-move command puts it back.
After a planned restart of the leader, the new one aborts the move, runs the after-move command and moves the guest with two
more commands, all while the first still runs. That one ends last, so the guest stays out of service for good.

Breaks rolls.md:50 ("One guest's commands run one at a time, in order").
Cause: only each controller's own queue orders them (src/programs/controller/services/host_command.cc:101). A run outlives
its controller, and its term. Patch commands have a lock in the store for this; moves' commands have none.
With `control` the leader stays.
"""

from promise_scenes import *

RUNS = sandbox.ROOT / "runs"


def check():
    slow_once = f"mkdir {sandbox.ROOT}/once 2>/dev/null && sleep 8"
    flags = {
        "before-move-command": shell_script(
            "before", f"echo drain-begins >>{RUNS}; {slow_once}; echo out-of-service >>{RUNS}"
        ),
        "after-move-command": shell_script("after", f"echo in-service >>{RUNS}"),
    }
    fleet = Fleet(racks=1, hosts_per_rack=2, controllers=3, flags=flags)
    fleet.start()
    fleet.boot("db", "r0h0")
    leader = leader_of(fleet)
    job = fleet.post("jobs", kind="migrate", vm="db")["id"]
    until(RUNS.exists, "the command")
    if not CONTROL:
        leader.restart()
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "completed", "the job", 60)
    time.sleep(10)
    runs = RUNS.read_text().split()
    if runs != ["drain-begins", "out-of-service", "in-service"] * (len(runs) // 3):
        return (
            f"the job is completed, and one guest's commands ran in this order: {', '.join(runs)}"
        )


main(check)
