"""A guest's confirmed labels are lost when its host is given to another cell, and a `never_move` guest is then moved.

With `back` the label is set in the other cell, and the host is given back. With `control` the agent only restarts.

Breaks P95, P15 and P63 of tests/promises/README.md. Cause: a changed label is only in its cell's record of the guest,
and the new cell makes its own record from the host's report.
"""

from admitted_rig import *
from stolen_key import reload_controllers

RULES = sandbox.ROOT / "rules.json"


def check():
    RULES.write_text(
        json.dumps({"policies": [{"name": "gpu", "selector": "gpu", "never_move": True}]})
    )
    fleet = Fleet(racks_per_cell=1, flags={"rules-file": RULES})
    fleet.start()
    fleet.boot("vm", "r0h0")
    right, host = credentials.HOSTS_FILE.read_text(), fleet.hosts["r0h0"]
    cells = lambda: cells_with(fleet, "r0h0")

    def move_to(cell):
        cell = "cell0" if CONTROL else cell
        credentials.HOSTS_FILE.write_text(right.replace("r0h0 r0 cell0", f"r0h0 r0 {cell}"))
        reload_controllers(fleet)
        host.flags["cell"] = cell
        host.restart()
        until(lambda: cells() == [cell] and all_hosts_heard(fleet), f"{cell} to hear r0h0", 60)
        until(lambda: state_of(fleet, "vm") == "running", "the guest", 60)

    if "back" in sys.argv:
        move_to("cell1")
    assert fleet.post("vms/vm/labels", set=["gpu=yes"])["labels"] == ["gpu=yes"]
    move_to("cell0" if "back" in sys.argv else "cell1")
    if (labels := fleet.get("vms/vm").get("labels", [])) != ["gpu=yes"]:
        fleet.ferry("migrate vm")
        return f"the label gpu=yes was confirmed, and the guest now has {labels}; it must never move, and went to {fleet.get('vms/vm')['host']}"


main(check)
