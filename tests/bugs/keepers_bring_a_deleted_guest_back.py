"""A guest is lost, and is deleted while the hosts that keep that loss are off. They return in another cell, and tell of it.

The deleted guest must not be listed again (P28). With `restored`, a backup from after the deletion is restored before they return.
With `control` they return to their own cell.
"""

import sys

from admitted_rig import CONTROL, all_hosts_heard, back_up, restore, state_of
from fleet import Fleet, main, until, within

from tests.lab.fleet import credentials


def check():
    fleet = Fleet(racks_per_cell=1, hosts_per_rack=3, power_probe=True)
    fleet.start()
    fleet.boot("db", "r0h0")
    uid, keepers = fleet.get("vms/db")["uid"], [fleet.hosts["r0h1"], fleet.hosts["r0h2"]]
    power_on = [fleet.hosts["r0h0"].power_off()]
    until(lambda: state_of(fleet, "db") == "lost", "the loss", 60)
    keeps_it = lambda host: uid.encode() in (host.data_dir / "past").read_bytes()
    until(lambda: all(map(keeps_it, keepers)), "the keepers' notes", 30)
    power_on += [host.power_off() for host in keepers]
    fleet.must("DELETE", f"/v1/vms/{uid}")
    until(lambda: state_of(fleet, uid) == 404, "the deletion", 60)
    if "restored" in sys.argv:
        back_up(fleet)
        restore(fleet)
    if not CONTROL:
        credentials.HOSTS_FILE.write_text(
            credentials.HOSTS_FILE.read_text().replace("cell0", "cell1")
        )
        for host in fleet.hosts.values():
            host.flags["cell"] = "cell1"
    fleet.controllers["c0"].restart()
    for start in reversed(power_on):  # the keepers first
        start()
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    if state := within(4, lambda: fleet.call("GET", f"/v1/vms/{uid}")[1].get("state")):
        return f"the deleted {uid} is back, and {state}"


main(check)
