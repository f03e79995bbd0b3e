"""A job's count of moved guests goes back when a host to which it has moved one is given to another cell.

With `control` the cell only elects a new leader.

Breaks P18 of tests/promises/README.md. Cause: the count is of the loaded guests, and that one's record is set aside.
"""

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(racks_per_cell=1, hosts_per_rack=3)
    fleet.start()
    first = {"priority": 1, "host_selector": "name!=r0h2"}
    fleet.boot("small", "r0h0", mib=2, accesses_per_s=1, more=first)
    fleet.boot("large", "r0h0", mib=128, accesses_per_s=1, more={"host_selector": "name!=r0h1"})
    limits = {"max_in_flight": 1, "bandwidth_mbit": 8}
    job = "jobs/" + fleet.post("jobs", kind="evacuate", hosts=["r0h0"], **limits)["id"]
    until(lambda: fleet.get(job)["vms"]["moved"], "the first move", 60)
    if CONTROL:
        fleet.controllers["c0"].restart()
    else:
        file = credentials.HOSTS_FILE
        file.write_text(file.read_text().replace("r0h1 r0 cell0", "r0h1 r0 cell1"))
        reload_controllers(fleet)
    if within(8, lambda: not fleet.get(job)["vms"]["moved"]):
        return f"the job had moved 1 guest of 2, and says 0 of {fleet.get(job)['vms']['total']}"


main(check)
