"""After a restore, a move whose before-move command has run is dropped with no after-move command.

Breaks P121 and P109.

Scene: a backup is taken while the move waits for its before-move command. The move completes, and the backup is restored. Meanwhile its destination
has been given to another cell. With `deleted` or `dies`, that also happens to the guest. With `control` the destination stays in its cell.

Cause: drop_moves_of (controller/cells/stored_records.cc) erases the move's record before the leader, which runs those commands, has loaded it.
"""

import sys
import time

from admitted_rig import CONTROL, back_up, restore
from fleet import Fleet, main, shell_script, until, within
from stolen_key import reload_controllers

from tests.lab import sandbox
from tests.lab.fleet import credentials

RUNS, GO = sandbox.ROOT / "runs", sandbox.ROOT / "go"


def check():
    RUNS.touch()
    flags = {
        "before-move-command": shell_script(
            "before", f"echo before >>{RUNS}; until test -e {GO}; do sleep 0.1; done"
        ),
        "after-move-command": shell_script(
            "after", f"echo after $FERRY_MIGRATION $FERRY_STATE >>{RUNS}"
        ),
    }
    fleet = Fleet(hosts_per_rack=2, racks_per_cell=1, flags=flags)
    fleet.start()
    fleet.boot("db", "r0h0")
    job = fleet.post("jobs", kind="migrate", vm="db", destination="r0h1")["id"]
    until(RUNS.read_text, "the before-move command", 60)
    moves = lambda: {one["id"]: one["state"] for one in fleet.get("migrations")["items"]}
    (move,) = moves()
    back_up(fleet)
    GO.touch()
    assert fleet.ferry(f"job watch {job} --timeout 60").returncode == 0
    until(lambda: "completed" in RUNS.read_text(), "the after-move command", 60)
    if not CONTROL:
        hosts = credentials.HOSTS_FILE
        hosts.write_text(hosts.read_text().replace("r0h1 r0 cell0", "r0h1 r0 cell1"))
        reload_controllers(fleet)
        fleet.hosts["r0h1"].flags["cell"] = "cell1"
        fleet.hosts["r0h1"].restart()
        until(lambda: fleet.call("GET", "/v1/hosts/r0h1")[1].get("cell") == "cell1", "its move", 60)
    if "deleted" in sys.argv:
        until(lambda: fleet.ferry("vm delete db --yes").returncode == 0, "the deletion", 60)
    if "dies" in sys.argv:
        fleet.reboot("r0h1")
    time.sleep(2)
    RUNS.write_text("")
    restore(fleet, lambda: time.sleep(5))
    until(lambda: fleet.get("hosts/r0h0")["reachable"], "the source", 60)
    has_run = within(80, lambda: f"after {move}" in RUNS.read_text())
    if not has_run:
        return f"the restored store had a move whose after-move command was owed; it is now {moves().get(move, 'not listed')}, and none ran"


main(check)
