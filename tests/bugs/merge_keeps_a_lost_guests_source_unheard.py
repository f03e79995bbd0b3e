"""A guest is lost as its destination dies, and that dead host is taken out of the hosts file. Later the cells are merged. Both are as controller.md says.

The source, which keeps the guest's image, is never heard in its new cell, and its running guests stay `unknown`. With `control` the dead host stays in the file.
Breaks P13. Cause: CellLeader::guest_shared_with_another_cell goes by the records of a cell that no longer exists.
"""

from admitted_rig import CONTROL, HeldFleet, say, state_of
from fleet import credentials, main, until, within


def check():
    fleet = HeldFleet(["half"], racks_per_cell=1)
    fleet.start()
    fleet.boot("db", "r0h0", pattern="idle")
    fleet.boot("web", "r0h0")
    job = fleet.move("db", "r0h1")
    fleet.hosts["r0h1"].power_off()
    until(lambda: fleet.get("jobs/" + job)["state"] == "failed", "the loss", 60)
    fleet.release()
    lines = credentials.HOSTS_FILE.read_text().replace("cell0", "cell1").splitlines(True)
    credentials.HOSTS_FILE.write_text("".join(one for one in lines if CONTROL or "r0h1" not in one))
    fleet.controllers["c0"].restart()
    fleet.hosts["r0h0"].flags["cell"] = "cell1"
    fleet.hosts["r0h0"].restart()
    is_heard = within(30, lambda: state_of(fleet, "web") == "running")
    say(fleet.ferry("vms").text, fleet.ferry("status").text)
    if not is_heard:
        return f"30 s after the merge web runs, but is {state_of(fleet, 'web')}, and db is {state_of(fleet, 'db')}"
    deleted = fleet.ferry("vm delete db --yes --timeout 20")
    say(deleted.returncode, deleted.text, fleet.hosts["r0h0"].guests())


main(check)
