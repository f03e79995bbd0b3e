"""A halted roll that is cancelled just after an election leaves its bad patch trusted in its other cells.

Breaks P85: the patch that halted a roll is the last resort of every job.

Scene: a roll patches r0h0 and r1h0, in two cells. The second reboots by itself, which halts it. The leader restarts while the operator cancels the roll.
A new guest then goes to r0h0, though the unpatched r0h1 has room. With `control` the leader does not restart.
"""

import time

from fleet import main, until
from promise_scenes import CONTROL, say
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks_per_cell=1)
    for name, host in fleet.hosts.items():
        host.flags["labels"] = "hardware=" + name[:2]
    fleet.start()
    fleet.boot("resident", "r0h1", 4)
    roll = fleet.roll(["r0h0", "r1h0"], soak_s=5)
    fleet.after_flash = lambda host: time.sleep(6 * (host == "r1h0"))  # so r0h0 passes its soak
    until(lambda: fleet.get(roll)["hosts"]["done"] == 2, "both patches", 40)
    fleet.reboot("r1h0")
    until(lambda: fleet.get(roll)["halted"], "the halt", 30)
    time.sleep(2)  # a halt may take a second to reach the other cells
    if not CONTROL:
        for controller in fleet.controllers.values():
            controller.restart()
    fleet.post(roll + "/cancel")
    until(lambda: fleet.get(roll)["state"] == "cancelled", "the roll's end", 30)
    say(fleet.story(roll))
    if fleet.post("vms", id="new", cell="cell0", memory_mib=4)["host"] == "r0h0":
        return "a new guest went to r0h0, which has the patch that halted the roll, though r0h1 has room"


if __name__ == "__main__":
    main(check)
