"""A host is cordoned, and its guest labelled, while it is cut off. The store goes back before it returns, and both are lost.

Breaks P45, P46 and P95. The store is restored from a backup, `emptied`, or put back on `old_disks`.
With `lifted` the host is uncordoned again while it is away, and must be in service at the end.
"""

import sys

from admitted_rig import all_hosts_heard, back_up, restore
from fleet import Fleet, main, until, within


def check():
    fleet = Fleet(racks=1, hosts_per_rack=4)
    fleet.start()
    fleet.boot("db", "r0h0")
    controller, is_lifted = fleet.controllers["c0"], "lifted" in sys.argv
    others = [host.data_dir / "past" for host in list(fleet.hosts.values())[1:]]
    know = lambda word: [word in file.read_bytes() for file in others]
    back_up(fleet)
    controller.remember_disk()
    cut = fleet.fault("cut", "r0h0")
    until(lambda: not fleet.get("hosts/r0h0")["reachable"], "the silence", 30)
    fleet.post("hosts/r0h0/cordon", reason="bad memory")
    fleet.post("vms/db/labels", set=["gpu=yes"])
    within(10, lambda: all(know(b"gpu=yes")))
    if is_lifted:
        fleet.post("hosts/r0h0/uncordon")
        within(10, lambda: not any(know(b"r0h0")))

    if "emptied" in sys.argv or "old_disks" in sys.argv:
        controller.power_off("empty" if "emptied" in sys.argv else "old")()
    else:
        start = controller.crash()
        restore(fleet)
        start()
    cut.end()
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    shown = lambda: (fleet.get("hosts/r0h0")["state"], fleet.get("vms/db").get("labels"))
    wanted = ("in_service" if is_lifted else "cordoned", ["gpu=yes"])
    if not within(10, lambda: shown() == wanted):
        return f"{wanted} was confirmed, and after the restore it is {shown()}"


main(check)
