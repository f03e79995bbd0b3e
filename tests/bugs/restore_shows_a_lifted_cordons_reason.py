"""After a restore, a host that was last cordoned for one reason is shown with the reason of a cordon that had been lifted (P45, P127).

Scene: cordon for "cabling", backup, uncordon, cordon for "bad memory", restore. An operator who knows that the cabling is done would now open the host.
With `control` the backup has no cordon, and the reason rightly says that the store has lost the order.

Cause: the host remembers that it was cordoned, but not why, and the backup's hold is kept with its reason.
"""

from admitted_rig import back_up, restore
from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, all_hosts_heard


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("web", "r0h0")
    if not CONTROL:
        fleet.post("hosts/r0h0/cordon", reason="cabling")
    back_up(fleet)
    fleet.post("hosts/r0h0/uncordon")
    until(lambda: fleet.get("hosts/r0h0")["state"] == "in_service", "the uncordon", 30)
    assert not fleet.post("hosts/r0h0/cordon", reason="bad memory").get("only_in_store")
    restore(fleet)
    reason = lambda: fleet.get("hosts/r0h0").get("reason", "")
    until(lambda: reason() != "bad memory" and all_hosts_heard(fleet), "the restored store", 60)
    if not within(5, lambda: reason() != "cabling"):
        return "r0h0's confirmed cordon is for bad memory, but its reason is that of a lifted one: cabling"


if __name__ == "__main__":
    main(check)
