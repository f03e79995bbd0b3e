"""A canary whose card has a fiftieth of its speed is proven, if the leader changed between its last move and its patch.

No agent has --link-mbit, which is the default. The canary sends its guest away at 400 Mbit/s, and then receives others at 8.
With `empty` no leader changes, and the canary is a host that has had no guest, as the planner prefers.
With `control` the leader stays, and the canary has a guest.
"""

import time

from fleet import main, until
from promise_scenes import CONTROL, moves
from roll_scenes import FORM, RolledFleet


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=3, host_link_mbit=400, host_memory_mib=1024)
    for host in fleet.hosts.values():
        host.flags.pop("link-mbit", None)
    fleet.after_flash = lambda host: fleet.fault("slow", host, mbit=8)
    fleet.start()
    is_empty = FORM == "empty" and not CONTROL
    if not is_empty:
        fleet.boot("big", "r0h0", 320)
    for index in range(4):
        fleet.boot(f"small{index}", "r0h1", 3)
    fleet.boot("ballast", "r0h1", 400, more={"host_selector": "name!=r0h0"})
    roll = fleet.roll(["r0h0", "r0h1"], soak_s=3)
    if not is_empty:
        until(lambda: len(fleet.lives_of("big")) > 1, "the handover", 30)
        time.sleep(1)
        fleet.post(roll + "/pause")
        until(lambda: all(m["state"] == "completed" for m in moves(fleet)), "the move", 60)
        if not CONTROL:
            fleet.elect()
        fleet.post(roll + "/resume")
    is_held = lambda: "slower" in fleet.get(roll).get("held", "")
    has_passed = lambda: fleet.get(roll)["canary"]["state"] == "passed"
    until(lambda: is_held() or has_passed(), "the canary's verdict", 140)
    assert fleet.flashes[0]["host"] == "r0h0", fleet.flashes
    if has_passed():
        assert len(fleet.flashes) == 1
        return "guests crawled to the canary at 8 Mbit/s of 400, and the canary passed"


main(check)
