"""After a restore, a new roll gives a second host the patch that a forgotten roll had given to its canary. Breaks P70.

- `off`: the canary has been off since before the restore, and its patch command has ended.
- `later`: the canary is in the second of two cells, which take turns.
- `flashing`: it is in the second cell, and its patch command still runs. Both cells may have a host down.
"""

import threading

from admitted_rig import back_up, restore
from fleet import main, until, within
from roll_scenes import FORM, RolledFleet

CANARY = "r1h0"


def check():
    fleet = RolledFleet(**{} if FORM == "off" else {"racks_per_cell": 1})
    may_end, flash = threading.Event(), fleet.flash
    if FORM == "flashing":
        fleet.flash = lambda host, level: may_end.wait() and flash(host, level)
    fleet.start()
    for host in "r0h1", "r1h1":
        fleet.boot(f"on-{host}", host, 4, accesses_per_s=20)
    back_up(fleet)
    roll = fleet.roll([CANARY, "r1h1"], soak_s=600)
    until(lambda: fleet.flashes, "the patch", 60)
    assert fleet.flashes[0]["host"] == CANARY
    if FORM != "flashing":
        until(lambda: fleet.get(roll)["canary"]["state"] == "soaking", "the soak", 60)
    if FORM == "off":
        fleet.hosts[CANARY].power_off()
    restore(fleet)
    until(lambda: fleet.call("GET", "/v1/" + roll)[0] == 404, "the restored store", 60)
    for host in set(fleet.hosts) - ({CANARY} if FORM == "off" else set()):
        until(lambda: fleet.get(f"hosts/{host}")["reachable"], f"{host} to be heard", 60)
    roll = fleet.roll(soak_s=600, max_hosts_down=1 if FORM == "later" else 2, must_fit=False)
    others = lambda: sorted({flash["host"] for flash in fleet.flashes} - {CANARY})
    if within(10, others):
        return f"{others()} got the patch, which {CANARY} has had and has not proven"
    if FORM == "off":
        fleet.post(f"hosts/{CANARY}/skip")
    may_end.set()
    fleet.post(roll + "/change", soak_s=1)
    if not within(120, lambda: len(others()) == 3):
        return f"the roll is {fleet.story(roll)}"


main(check)
