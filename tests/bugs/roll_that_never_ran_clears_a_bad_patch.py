"""A roll that is booked and cancelled, and so tries nothing, clears the patch that halted an earlier roll.

Breaks P85; rolls.md, "the hosts that have its patch take guests only as a last resort".

Scene: a roll's second host reboots by itself, and the roll is cancelled. It is booked again for tomorrow, and cancelled too.
A new guest then goes to the patched r0h0, though the unpatched r0h2 has room. With `control` there is no second roll.
"""

import time

from fleet import main, until
from promise_scenes import CONTROL
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=3)
    fleet.start()
    fleet.boot("resident", "r0h2", 4)

    def cancel(job):
        fleet.post(job + "/cancel")
        until(lambda: fleet.get(job)["state"] == "cancelled", "the roll's end", 30)

    roll = fleet.roll(["r0h0", "r0h1"], soak_s=6)
    until(lambda: fleet.get(roll)["hosts"]["done"] == 2, "both patches", 40)
    fleet.reboot("r0h1")
    until(lambda: fleet.get(roll)["halted"], "the halt", 30)
    cancel(roll)
    if not CONTROL:
        cancel(fleet.roll(["r0h0", "r0h1"], not_before=time.time() + 86400))
    if fleet.post("vms", id="new", memory_mib=4)["host"] == "r0h0":
        return (
            "a new guest went to r0h0, which has the patch that halted a roll, though r0h2 has room"
        )


if __name__ == "__main__":
    main(check)
