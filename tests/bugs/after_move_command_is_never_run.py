"""A controller is restarted by SIGTERM, as in an upgrade. Guests that have moved never get their after-move command.

So what the before-move command did (say, taking them out of a load balancer) is never undone. At most 32 commands run at
once, and the rest wait in memory. Here 44 guests have moved, and a command takes 10 s. Nothing is logged or shown.
With `crash` the leader is killed instead.

Breaks rolls.md:50 (the command "runs when a move has ended, however it ended"). That excuses only a leader that "dies just then",
but this one did not die, and the moves had ended seconds before.
Cause: the command hangs on the event (src/programs/controller/cells/cell_leader.cc:289), and nothing stores that it is owed; main.cc:164 exits with a full queue.
With `control` there is no restart.
"""

from promise_scenes import *

RUNS = sandbox.ROOT / "runs"
GUESTS = 44


def owed():
    """By name, since a new leader repeats the commands whose end it has not seen."""
    runs = [line.split() for line in RUNS.read_text().splitlines()]
    given = lambda command: {guest for kind, guest in runs if kind == command}
    assert len(given("before")) == GUESTS
    return len(given("before") - given("after"))


def check():
    flags = {
        "before-move-command": shell_script("before", f"echo before $1 >>{RUNS}"),
        "after-move-command": shell_script("after", f"sleep 10; echo after $1 >>{RUNS}"),
    }
    fleet = Fleet(racks=1, hosts_per_rack=3, flags=flags)
    fleet.start()
    for number in range(GUESTS):
        fleet.post("vms", id=f"vm{number}", host="r0h0", memory_mib=2, workload={"pattern": "idle"})
    until(lambda: len(fleet.get("vms?state=running")["items"]) == GUESTS, "the guests", 60)
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"], fill=True)["id"]
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "completed", "the job", 90)
    time.sleep(2)
    if "crash" in sys.argv:
        fleet.fault("crash", "c0").end()
    elif not CONTROL:
        fleet.controllers["c0"].restart()
    if not within(35, lambda: owed() == 0):
        return f"{owed()} of {GUESTS} guests had their before-move command and moved, but never get their after-move command"


main(check)
