"""`--selector rack=r0` leaves out, in silence, a host that the hosts file has in r0 but whose agent names another rack.

Breaks P105 (a selector never leaves a host out in silence), and controller.md: "A job on a rack is refused while the file has a host in that rack whose agent names another".
With `control` the agent names the right rack.

Cause: `CellLeader::check_racks` (controller/cells/cell_leader.cc) looks only at the job's names, and returns at once for `all`.
"""

from admitted_rig import *


def check():
    fleet = Fleet()
    if not CONTROL:
        fleet.hosts["r0h1"].flags["rack"] = "default"
    fleet.start()
    fleet.boot("web", "r0h1")
    done = fleet.ferry("evacuate all --selector rack=r0 --timeout 60")
    say(done.text)
    if done.returncode == 0 and (left := fleet.processes_on("r0h1")):
        return f"the evacuation of rack=r0 exited with 0, and left {left} on r0h1, which the hosts file has in r0"


main(check)
