"""The repeat of a change of labels is carried out a second time, on a new guest of that name in another cell.

Breaks P108, and controller.md, Late requests: a repeat with the same Idempotency-Key only gets the first answer again.

Scene: `db` loses the label `pinned`, by its name and with a key. It is deleted, and a new `db` with that label is created in the other cell.
The first request is then sent again, as by a client whose answer was lost. With `control` the new guest is in the same cell.
"""

from fleet import Fleet, main, until
from promise_scenes import CONTROL


def check():
    fleet = Fleet(hosts_per_rack=1, racks_per_cell=1)
    fleet.start()
    pinned = {"labels": ["pinned=yes"]}
    fleet.boot("db", "r0h0", 4, more=pinned)
    unpin = lambda: fleet.call("POST", "/v1/vms/db/labels", {"remove": ["pinned"]}, "unpin")[0]
    assert until(unpin, "an answer", 30) == 200
    fleet.must("DELETE", "/v1/vms/" + fleet.get("vms/db")["uid"])
    until(lambda: fleet.call("GET", "/v1/vms/db")[0] == 404, "the guest to go", 30)
    fleet.boot("db", "r0h0" if CONTROL else "r1h0", 4, more=pinned)
    status = until(unpin, "an answer", 30)
    if not fleet.get("vms/db").get("labels"):
        return f"the repeat got {status}, and took the label from another guest"


if __name__ == "__main__":
    main(check)
