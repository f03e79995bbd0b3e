"""For a moment the hosts file gives a host to the wrong cell. Its confirmed cordon is erased, and so are its guest's labels.

With `moved` as an argument the host really serves in the other cell, where its guest is deleted, and then comes back.
That guest must not come back with it. With `ordered`, the host is cordoned again during the slip.
With `again`, it has really served in the other cell before, and so has a record there.
With `moved stalled`, the store stands still for a moment, so the host calls its new cell before that has looked for its record.
"""

import os
import signal

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    fleet.boot("vm", "r0h0")
    right, is_moved = credentials.HOSTS_FILE.read_text(), "moved" in sys.argv
    cells = lambda: cells_with(fleet, "r0h0")

    def give_to(cell, is_moved=is_moved):
        credentials.HOSTS_FILE.write_text(right.replace("r0h0 r0 cell0", f"r0h0 r0 {cell}"))
        stalled = [pid for each in fleet.controllers.values() for pid in each.writers()]
        stalled = stalled if "stalled" in sys.argv else []
        for pid in stalled:
            os.kill(pid, signal.SIGSTOP)
        reload_controllers(fleet)
        if is_moved:
            fleet.hosts["r0h0"].flags["cell"] = cell
            fleet.hosts["r0h0"].restart()
        time.sleep(0.5 if stalled else 0)
        for pid in stalled:
            os.kill(pid, signal.SIGCONT)
        until(lambda: cells() == [cell], f"r0h0 to be in {cell} alone", 60)

    if "again" in sys.argv:
        for cell in ("cell1", "cell0"):
            give_to(cell, is_moved=True)
            until(
                lambda: all_hosts_heard(fleet) and state_of(fleet, "vm") == "running",
                f"{cell} to hear it",
                60,
            )
    fleet.post("vms/vm/labels", set=["tier=db"])
    fleet.post("hosts/r0h0/cordon", reason="bad memory")
    give_to("cell1")
    if is_moved:
        until(lambda: state_of(fleet, "vm") == "running", "cell1 to hear the guest", 60)
        assert fleet.ferry("vm delete vm --yes").returncode == 0
    if "ordered" in sys.argv:
        fleet.post("hosts/r0h0/cordon", reason="bad memory")
    give_to("cell0")
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    if (host := fleet.get("hosts/r0h0")).get("reason") != "bad memory":
        return f"the cordon was confirmed, and the host is now {host}"
    guests = [(vm["state"], vm.get("labels")) for vm in fleet.get("vms")["items"]]
    if guests != ([] if is_moved else [("running", ["tier=db"])]):
        return f"the guests are now {guests}"


main(check)
