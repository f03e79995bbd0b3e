"""The repeat of an uncordon is carried out a second time, and lifts a later cordon, once its host is in another cell.

Breaks controller.md, Late requests: for an hour, a repeat with the same Idempotency-Key only gets the first answer again.

Scene: a host is uncordoned, with a key. It is given to the other cell, and cordoned there. The first request is then sent again.
With `control` the host keeps its cell.

Cause: find_subject asks the cells for a receipt only if the subject is a guest.
"""

from admitted_rig import CONTROL, all_hosts_heard
from fleet import Fleet, main, until
from promise_scenes import reload

from tests.lab.fleet import credentials


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    fleet.post("hosts/r0h0/cordon", reason="cabling")
    uncordon = lambda: fleet.call("POST", "/v1/hosts/r0h0/uncordon", None, "first")[0]
    assert until(uncordon, "an answer", 30) == 200
    cell = "cell0" if CONTROL else "cell1"
    listed = credentials.HOSTS_FILE.read_text()
    credentials.HOSTS_FILE.write_text(listed.replace("r0h0 r0 cell0", f"r0h0 r0 {cell}"))
    reload(fleet)
    cells = lambda: [one["cell"] for one in fleet.get("hosts")["items"] if one["id"] == "r0h0"]
    until(lambda: cells() == [cell], f"r0h0 to be in {cell} alone", 60)
    fleet.hosts["r0h0"].flags["cell"] = cell
    fleet.reboot("r0h0")
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    fleet.post("hosts/r0h0/cordon", reason="bad memory")
    status = until(uncordon, "an answer", 30)
    if (host := fleet.get("hosts/r0h0")).get("reason") != "bad memory":
        return f"the repeat got {status}, and lifted a later cordon: the host is {host['state']}"


if __name__ == "__main__":
    main(check)
