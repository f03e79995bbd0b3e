"""The repeat of an uncordon is carried out a second time, and lifts a later cordon, once its host is in another cell.

Breaks controller.md, Late requests: for an hour, a repeat with the same Idempotency-Key only gets the first answer again.

Scene: a host is uncordoned, with a key. It is given to the other cell, and cordoned there. The first request is then sent again.
With `control` the host keeps its cell. With `merged` its whole cell is given to the other, so that nobody leads the old one.
With `label` the request labels a guest of that host instead.

Cause: only the old cell had the receipt.
"""

import sys

from admitted_rig import CONTROL, all_hosts_heard, cells_with, crash_agent
from fleet import Fleet, main, until
from promise_scenes import reload

from tests.lab.fleet import credentials


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    if "label" in sys.argv:
        fleet.boot("db", "r0h0")
        path, body = "/v1/vms/db/labels", {"set": ["tier=old"]}
    else:
        fleet.post("hosts/r0h0/cordon", reason="cabling")
        path, body = "/v1/hosts/r0h0/uncordon", None
    request = lambda: fleet.call("POST", path, body, "first")[0]
    assert until(request, "an answer", 30) == 200
    cell = "cell0" if CONTROL else "cell1"
    for name in ["r0h0", "r0h1"] if "merged" in sys.argv else ["r0h0"]:
        listed = credentials.HOSTS_FILE.read_text()
        credentials.HOSTS_FILE.write_text(listed.replace(f"{name} r0 cell0", f"{name} r0 {cell}"))
        fleet.hosts[name].flags["cell"] = cell
    reload(fleet)
    cells = lambda: cells_with(fleet, "r0h0")
    until(lambda: cells() == [cell], f"r0h0 to be in {cell} alone", 60)
    if "merged" in sys.argv:
        crash_agent(fleet, "r0h1")
        fleet.controllers["c0"].restart()
    crash_agent(fleet, "r0h0") if "label" in sys.argv else fleet.reboot("r0h0")
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    if "label" in sys.argv:
        fleet.post("vms/db/labels", set=["tier=new"])
        status = until(request, "an answer", 30)
        if (labels := fleet.get("vms/db")["labels"]) != ["tier=new"]:
            return f"the repeat got {status}, and undid a later change: the labels are {labels}"
    else:
        fleet.post("hosts/r0h0/cordon", reason="bad memory")
        status = until(request, "an answer", 30)
        if (host := fleet.get("hosts/r0h0")).get("reason") != "bad memory":
            return (
                f"the repeat got {status}, and lifted a later cordon: the host is {host['state']}"
            )
    if status != 200:
        return f"the repeat got {status}, and not the first answer"


if __name__ == "__main__":
    main(check)
