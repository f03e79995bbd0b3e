"""While a roll's last hosts soak, its other cells have ended their parts, and see no harm on their patched hosts.

Breaks P60, P68, P69 and P40: the loss of a guest on a patched host counts, fails that host and halts the roll.

Scene: a roll covers two cells. While it is still `running`, for the soak of the second cell's last host, every guest of the first cell dies.
With `halted` that last host fails instead, and the patched hosts of the first cell go on taking guests (P84, P85).
With `control` the two racks are one cell.
"""

import time

from fleet import main, until
from tool_scenes import CONTROL, FORM, HandFleet, say


def check():
    fleet = HandFleet(racks=2, hosts_per_rack=2, racks_per_cell=2 if CONTROL else 1)
    fleet.start()
    fleet.fill()
    roll = fleet.roll(soak_s=6)
    assert fleet.patch_until(lambda: len(fleet.flashed) == 3, 90)
    last = until(fleet.due, "the last host", 60)[0]
    time.sleep(6)  # its patch takes as long as a soak
    fleet.flash(last)
    until(lambda: fleet.get(roll)["hosts"]["done"] == 4, "the last soak", 30)
    time.sleep(2)  # cells hear of each other twice a second
    others = [host for name, host in fleet.hosts.items() if name[:2] != last[:2]]
    if FORM == "halted":
        fleet.reboot(last)
        until(lambda: fleet.get(roll)["halted"], "the halt", 30)
        time.sleep(2)
        request = {"id": "fresh", "host": others[0].name, "memory_mib": 4}
        if fleet.call("POST", "/v1/vms", request)[0] == 201:
            return f"the roll is {fleet.story(roll)}, and {others[0].name} took a guest with the same patch"
        return None
    killed = [vm for host in others for vm in host.kill_guest()]
    until(lambda: len(fleet.get("vms?state=lost")["items"]) == len(killed), "the losses", 30)
    assert killed and "ended_at" not in fleet.get(roll), fleet.get(roll)
    shown = until(lambda: fleet.has_stopped(roll), "the roll's end", 60)
    say(fleet.story(roll), shown["vms"])
    if shown["state"] == "completed":
        return f"{killed} were lost on patched hosts while the roll ran, but it is {fleet.story(roll)}, with {shown['vms']['lost']} lost"


if __name__ == "__main__":
    main(check)
