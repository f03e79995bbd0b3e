"""`ferry migration abort` exits with 0 for a move that has just failed by itself, and its `migrate` job then moves the guest.

Breaks P35, P40 and rolls.md ("The job tries again, unless it was only for that guest").
Here the before-move command refuses the first try. The operator gives the id that `ferry migrations` had shown.
With `control` the abort comes before that refusal, and the job is cancelled.
"""

from fleet import ENDED, Fleet, main, shell_script, until
from promise_scenes import CONTROL, moves, must_ferry

from tests.lab import sandbox

REFUSE, GO = sandbox.ROOT / "refuse", sandbox.ROOT / "go"


def check():
    wait = lambda file: f"until test -e {file}; do sleep 0.1; done"
    hook = f"if mkdir {sandbox.ROOT}/once; then {wait(REFUSE)}; exit 1; fi; {wait(GO)}"
    fleet = Fleet(racks=1, flags={"before-move-command": shell_script("before", hook)})
    fleet.start()
    fleet.boot("db", "r0h0")
    job = must_ferry(fleet, "migrate db --detach").strip()
    (move,) = until(lambda: moves(fleet), "the move", 30)
    if not CONTROL:
        REFUSE.touch()
        until(lambda: moves(fleet, "state=aborted"), "the refusal", 30)
    done = fleet.ferry(f"migration abort {move['id']}")
    REFUSE.touch()
    GO.touch()
    until(lambda: fleet.get(f"jobs/{job}")["state"] in ENDED, "the job's end", 60)
    if done.returncode == 0 and (host := fleet.get("vms/db")["host"]) != "r0h0":
        return f"`ferry migration abort` exited with 0, and the same job then moved db to {host}"


main(check)
