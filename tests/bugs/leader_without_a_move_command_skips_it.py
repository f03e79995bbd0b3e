"""Only the leader has the commands around moves. It is restarted, and the next leader ignores them.

`before`: the command refuses every move of a guest, and the next leader moves it all the same. Breaks P64 and Q76.
`after`: the next leader finds an after-move command owed, and erases the note, so it is never run. Breaks P109.
With `control` every controller has the commands.
"""

import sys

from fleet import Fleet, main, shell_script, until, within
from promise_scenes import CONTROL, moves, must_ferry

from tests.lab import sandbox

AFTER = "after" in sys.argv
RUNS, GO = sandbox.ROOT / "runs", sandbox.ROOT / "go"


def check():
    verdict = f"until test -e {GO}; do sleep 0.1; done" if AFTER else "exit 1"
    flags = {
        "before-move-command": shell_script("before", f"echo before >>{RUNS}; {verdict}"),
        "after-move-command": shell_script("after", f"echo after >>{RUNS}"),
    }
    fleet = Fleet(racks=1, controllers=3, flags=flags if CONTROL else {})
    owner, *others = fleet.controllers.values()
    owner.flags |= flags

    def elect_owner():
        starts = [other.crash() for other in others]
        until(lambda: fleet.leader() == owner.name, "c0 to lead", 60)
        for start in starts:
            start()
        until(lambda: len(fleet.get("status")["controllers"]) == 3, "all controllers", 60)

    fleet.start()
    elect_owner()
    fleet.boot("db", "r0h0")
    job = must_ferry(fleet, "roll r0h0 --canary-hosts 0 --detach").strip()
    until(RUNS.exists, "the before-move command", 30)
    if not AFTER:
        until(lambda: moves(fleet, "state=aborted"), "the refusal", 30)
    else:
        must_ferry(fleet, f"job cancel {job}")
        until(lambda: moves(fleet, "state=aborted"), "the abort", 30)
    start = owner.crash()
    until(lambda: fleet.leader() not in (None, owner.name), "another leader", 60)
    start()
    GO.touch()
    if not AFTER:
        if within(15, lambda: moves(fleet, "state=completed")):
            return (
                "the before-move command refuses every move of db, but a leader without it moved db"
            )
        return None
    if not within(5, lambda: "after" in RUNS.read_text()):
        elect_owner()
    if not within(15, lambda: "after" in RUNS.read_text()):
        return "db's before-move command ran, but its after-move command never did, though c0 leads again"


main(check)
