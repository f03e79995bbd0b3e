"""The repeat of a deletion that was carried out gets 404, and not its first answer, though it has the same Idempotency-Key.

Breaks controller.md, Late requests: "a repeat of a change that was carried out then only gets the first answer again".
A client whose first answer was lost sees only a 4xx, which says that nothing was changed (P22).

Scene: a guest is relabelled and deleted, each with a key. Both requests are sent again once it has gone. With `control` it is not deleted.
"""

from fleet import Fleet, main, until
from promise_scenes import CONTROL


def check():
    fleet = Fleet(racks=1, hosts_per_rack=1)
    fleet.start()
    fleet.boot("guest", "r0h0", 4)
    path = "/v1/vms/" + fleet.get("vms/guest")["uid"]
    changes = [("POST", path + "/labels", {"set": ["tier=db"]}, "label")]
    changes += [("DELETE", path, None, "delete")] * (not CONTROL)
    send = lambda change: until(lambda: fleet.call(*change)[0], "an answer", 30)
    first = list(map(send, changes))
    assert max(first) < 300, first
    until(lambda: CONTROL or fleet.call("GET", path)[0] == 404, "the guest to go", 30)
    if (again := list(map(send, changes))) != first:
        return f"a change of labels and a deletion got {first}, and their repeats {again}"


if __name__ == "__main__":
    main(check)
