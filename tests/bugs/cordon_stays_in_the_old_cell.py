"""A cordoned host that still has a guest is rebooted into another cell, and is in service there.

With `unlisted` it is first taken out of the hosts file. With `lifted` it is then uncordoned, and given back.
With `slip` it never goes: it is cordoned while the file gives it to the other cell, and the file is then mended.
"""

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    fleet.boot("vm", "r0h0")
    right, host = credentials.HOSTS_FILE.read_text(), fleet.hosts["r0h0"]
    shown = lambda: [
        one for one in fleet.call("GET", "/v1/hosts")[1].get("items", []) if one["id"] == "r0h0"
    ]

    def give_to(cell):
        credentials.HOSTS_FILE.write_text(right.replace("r0h0 r0 cell0", f"r0h0 r0 {cell}"))
        reload_controllers(fleet)
        until(lambda: cells_with(fleet, "r0h0") == [cell], f"r0h0 to be in {cell} alone", 60)

    def move_to(cell):
        give_to(cell)
        host.flags["cell"] = cell
        fleet.reboot("r0h0")
        until(lambda: all_hosts_heard(fleet), "the hosts", 60)

    if "slip" in sys.argv:
        give_to("cell1")
        fleet.post("hosts/r0h0/cordon", reason="bad memory")
        give_to("cell0")
        until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    else:
        fleet.post("hosts/r0h0/cordon", reason="bad memory")
        if "unlisted" in sys.argv:
            credentials.HOSTS_FILE.write_text(right.replace("r0h0 r0 cell0", ""))
            reload_controllers(fleet)
            until(
                lambda: "hosts file" in shown()[0].get("reason", ""), "r0h0 to leave the file", 60
            )
        move_to("cell1")
    if (now := shown()[0]).get("reason") != "bad memory":
        return f"the cordon was confirmed, and the host is now {now['state']} in {now['cell']}"
    if "lifted" in sys.argv:
        fleet.post("hosts/r0h0/uncordon")
        until(lambda: not host.ask().get("cordoned"), "the host to open", 60)
        move_to("cell0")
        if (now := shown()[0])["state"] != "in_service":
            return f"the cordon was lifted, and the host is now {now['state']} in {now['cell']}"


main(check)
