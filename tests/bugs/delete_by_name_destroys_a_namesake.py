"""`ferry vm delete NAME` destroys a running guest when a guest in another cell has the same name.

Guests are deleted after a backup, and created anew in the other cell. The store is then restored, so the old ones
are shown as lost. The runbook says "delete it again" (runbook.md:227). The command does not refuse the name: it takes
whichever cell answers first, destroys that guest, and exits 0. A host that was declared dead and comes back sets the same scene.

Promise: "Guests of one name in different cells are not flagged, but commands refuse the name too" (fleet.md:112), and
"a name that several guests have gets 409" (openapi.yaml:112).
Cause: the command gets its uid from GET /v1/vms/NAME (cli/commands/vms.cc:157). That asks Leaders::find (api/views.cc:111),
which returns the first cell that has any such guest (cells/leaders.cc:79), so is_ambiguous() sees one cell only.

With `one_cell` as an argument all hosts are in one cell, and the name is refused.
"""

from fleet import *

NAMES = [f"web{number}" for number in range(6)]


def check():
    fleet = Fleet(racks_per_cell=2 if "one_cell" in sys.argv else 1)
    fleet.start()
    for number, name in enumerate(NAMES):
        fleet.boot(name, f"r{number % 2}h0", 8)
    controller, backup = fleet.controllers["c0"], str(sandbox.ROOT / "backup.db")
    assert controller.ask_store("backup", backup).returncode == 0
    for number, name in enumerate(NAMES):
        assert fleet.ferry(f"vm delete {name} --yes").returncode == 0
        fleet.boot(name, f"r{1 - number % 2}h0", 8)

    controller.stop_store()
    assert controller.ask_store("recover", "--from", backup).returncode == 0
    controller.boot()
    states = lambda: sorted(
        vm["state"].removeprefix("presumed_") for vm in fleet.get("vms")["items"]
    )
    until(
        lambda: states() == ["lost"] * len(NAMES) + ["running"] * len(NAMES),
        "the old guests to be shown as lost",
        60,
    )

    running = lambda: {name for host in fleet.hosts for name in fleet.processes_on(host)}
    assert running() == set(NAMES)
    codes = [fleet.ferry(f"vm delete {name} --yes --timeout 20").returncode for name in NAMES]
    if 0 in codes:
        return f"`ferry vm delete NAME` exited with {codes} for names that two guests had, and destroyed the running {sorted(set(NAMES) - running())}"
    statuses = {fleet.call("GET", f"/v1/vms/{name}")[0] for name in NAMES}
    if statuses != {409} or running() != set(NAMES):
        return f"names that two guests had got {statuses}, and {sorted(running())} still run"
    for old in fleet.get("vms?state=lost,presumed_lost")["items"]:
        if fleet.ferry(f"vm delete {old['uid']} --yes --timeout 20").returncode != 0:
            return "a guest with a namesake can't be deleted by its uid"
    if running() != set(NAMES):
        return f"deleting the old guests by their uids left only {sorted(running())} running"


main(check)
