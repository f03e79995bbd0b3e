"""A guest dies with its host, is deleted and is made again. The mended host joins another cell, and brings it back as lost.

That pages, and the running guest's name gets 409. Breaks P15 and P27. With `control` the host returns to its own cell.
"""

from admitted_rig import CONTROL, all_hosts_heard, state_of
from fleet import Fleet, main, until, within

from tests.lab.fleet import credentials


def check():
    fleet = Fleet(racks_per_cell=1, power_probe=True)
    fleet.start()
    fleet.boot("db", "r0h0")
    uid, host = fleet.get("vms/db")["uid"], fleet.hosts["r0h0"]
    until(lambda: uid.encode() in (host.data_dir / "past").read_bytes(), "its note", 30)
    power_on = host.power_off()
    until(lambda: state_of(fleet, "db") == "lost", "the loss", 40)
    fleet.must("DELETE", f"/v1/vms/{uid}")
    until(lambda: state_of(fleet, "db") == 404, "the deletion", 30)
    fleet.boot("db", "r0h1")
    if not CONTROL:
        host.flags["cell"] = "cell1"
        lines = (
            f"{name} {one.place.rack} {'cell1' if one is host else one.place.cell}\n"
            for name, one in fleet.hosts.items()
        )
        credentials.HOSTS_FILE.write_text("".join(lines))
    fleet.controllers["c0"].restart()
    power_on()
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    if within(4, lambda: state_of(fleet, uid) == "lost"):
        return f"the deleted {uid} is lost again, and vms/db gives {state_of(fleet, 'db')}"


main(check)
