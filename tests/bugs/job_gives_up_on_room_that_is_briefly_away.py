"""A roll fails with "fit nowhere", or runs --unmovable-command, though the room is only out of reach for 20 s.

With `switch` the switch of the rack that has the room reboots, and the roll fails at the moment when the rack is back.
With `command` the same happens to a guest whose policy has `if_unmovable: command`.
With `fallback` that rack is heard over the fallback network meanwhile.
With `moving` there is no fault, but another job's guest takes room on both of the hosts of its move.
With `control` the switch is back after 2 s.
"""

import time

from fleet import main, shell_script
from promise_scenes import CONTROL
from roll_scenes import FORM, RolledFleet

from tests.lab import sandbox


def check():
    form = "" if CONTROL else FORM or "switch"
    asked = sandbox.ROOT / "asked"
    policy = {"name": "batch", "selector": "name=web", "if_unmovable": "command"}
    fleet = RolledFleet(
        rules={"policies": [policy] * (FORM == "command")},
        flags={
            "unmovable-command": shell_script("unmovable", f'echo "$1: $FERRY_REASON" >{asked}')
        },
        host_memory_mib=128,
        fallback_mbit=100 if FORM == "fallback" else 0,
    )
    fleet.start()
    for name, host in ("web", "r0h0"), ("db", "r0h1"), ("other", "r1h0"):
        fleet.boot(name, host, 96)
    roll = fleet.roll(["r0h0"], soak_s=0, not_before=time.time() + 4)
    if form == "moving":
        fleet.job("migrate", vm="other", bandwidth_mbit=40, mode="hybrid")
    else:
        fleet.fault("switch_reboot", "r1", for_s=20 if form else 2)
    job = fleet.outcome(roll, 80)
    if asked.exists():
        return f"the command was run for '{asked.read_text().strip()}', and the roll is now {fleet.story(roll)}"
    if job["state"] == "failed":
        return f"the roll failed {job['ended_at'] - job['created_at']:.0f} s after it passed its rehearsal: {job['reason']}"
    assert job["state"] == "completed", fleet.story(roll)


main(check)
