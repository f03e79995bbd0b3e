"""A roll begins hosts in a rack that has flapped for longer than its patience.

Breaks Q89: "A rack with an unpatched host that is silent or flaps for five minutes is set aside, under `host_set_aside`, and no host is begun there."

Scene: `--stuck-after-s` is 12, in place of five minutes. While the roll is paused, the switch of r0 is down three times in 20 s. The roll is then resumed.
By default no host of that rack has the patch yet. With `election` one has, and the controller is restarted after the last outage.
With `control` one has, and the controller runs on.
"""

import time

from admitted_rig import all_hosts_heard
from fleet import main, until, within
from tool_scenes import CONTROL, FORM, HandFleet, say

PATIENCE_S = 12


def check():
    fleet = HandFleet(racks=2, hosts_per_rack=2, flags={"stuck-after-s": PATIENCE_S})
    fleet.start()
    canary = "r0h0" if CONTROL or FORM == "election" else "r1h0"
    fleet.fill(["r0h1", "r1h1"])
    fleet.boot("second", "r0h1", 4)
    roll = fleet.roll([canary, "r0h1"], soak_s=2)
    assert fleet.patch_until(lambda: fleet.get(roll)["canary"]["state"] == "soaking")
    fleet.post(roll + "/pause")
    assert fleet.flashed == [canary] and fleet.host("r0h1")["state"] == "in_service"
    until(lambda: fleet.get(roll)["canary"]["state"] == "passed", "the canary's proof", 30)
    end = time.monotonic() + PATIENCE_S + 8
    while time.monotonic() < end:
        outage = fleet.fault("switch_reboot", "r0")
        until(lambda: not fleet.host("r0h1")["reachable"], "the silence", 30)
        time.sleep(2)
        outage.end()
        until(lambda: all_hosts_heard(fleet), "the rack's return", 30)
    last = time.monotonic()
    was_set_aside = fleet.has_concern("host_set_aside")
    if FORM == "election" and not CONTROL:
        assert was_set_aside
        fleet.controllers["c0"].restart()
    fleet.post(roll + "/resume")
    left_s = last + PATIENCE_S - 3 - time.monotonic()
    is_begun = within(left_s, lambda: fleet.host("r0h1")["state"] in ("draining", "patching"))
    say(fleet.story(roll), was_set_aside)
    if is_begun:
        return f"rack r0 flapped for longer than {PATIENCE_S} s, and r0h1 was begun {time.monotonic() - last:.0f} s after its last outage"
    if not was_set_aside:
        return f"rack r0 flapped for longer than {PATIENCE_S} s, and was not set aside"


if __name__ == "__main__":
    main(check)
