"""A switch fails before any host of its rack has the patch. When it flaps after all have, the roll blames the patch, and halts.

`--stuck-after-s` is 15, in place of five minutes. A silent host of another rack keeps the roll from ending.
With `overdue` the rack flaps for longer than the patch's deadline. The patch may be the cause, so the roll must then halt (Q88).
"""

import time

from fleet import main, until
from promise_scenes import all_hosts_heard
from roll_scenes import FORM, RolledFleet

RACK = ["r0h0", "r0h1", "r0h2"]
PATIENCE_S = 15


def check():
    fleet = RolledFleet(hosts_per_rack=3, flags={"stuck-after-s": PATIENCE_S})
    fleet.start()
    heard = lambda: [fleet.get(f"hosts/{host}")["reachable"] for host in RACK]

    def flap():
        outage = fleet.fault("switch_reboot", "r0")
        until(lambda: not any(heard()), "the silence", 30)
        time.sleep(2)
        outage.end()
        until(lambda: all(heard()), "the rack's return", 30)

    cut = fleet.fault("cut", "r1h0")
    until(lambda: not fleet.get("hosts/r1h0")["reachable"], "the silence", 30)
    roll = fleet.roll([*RACK, "r1h0"], soak_s=0, not_before=time.time() + 3600)
    flap()
    fleet.post(roll + "/change", not_before=1)
    until(lambda: fleet.get(roll)["hosts"]["done"] == 3, "the rack's patches", 90)
    if FORM == "overdue":
        fleet.post(roll + "/change", patch_deadline_s=PATIENCE_S)
        end = time.monotonic() + 6 * PATIENCE_S
        while not fleet.get(roll)["halted"]:
            if time.monotonic() > end:
                return (
                    f"the rack has flapped for six deadlines, and the roll is {fleet.story(roll)}"
                )
            flap()
        return None
    end = time.monotonic() + 75  # for its first minute, a spell of outages counts as one
    while time.monotonic() < end:
        flap()
    cut.end()
    until(lambda: all_hosts_heard(fleet), "the last host", 30)
    if fleet.outcome(roll, 90)["state"] != "completed":
        return f"the patch is good, and the roll is {fleet.story(roll)}"


main(check)
