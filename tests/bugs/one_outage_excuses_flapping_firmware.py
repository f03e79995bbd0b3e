"""One short outage of every rack, before any host has the patch, keeps a roll from ever halting for firmware that makes patched racks flap.

Breaks Q88 and Q89. With `control` there is no first outage. `--stuck-after-s` is 15, in place of five minutes.
Cause: note_faulty_racks (jobs/rack_outages.cc) lists a rack for good after any outage; and spare_racks counts no rack that is patched whole.
"""

import time

from fleet import main, shell_script, until, within
from promise_scenes import CONTROL, all_hosts_heard
from roll_scenes import RolledFleet

from tests.lab import sandbox

MAY_MOVE = sandbox.ROOT / "may-move"
PATCHED = [f"r{rack}h{host}" for rack in (0, 1) for host in range(3)]


def check():
    flags = {
        "before-move-command": shell_script("before", f"test -e {MAY_MOVE}"),
        "stuck-after-s": 15,
    }
    fleet = RolledFleet(racks=3, hosts_per_rack=3, flags=flags)
    fleet.start()
    fleet.boot("late", "r2h0", 4, more={"host_selector": "rack=r2"}, accesses_per_s=20)

    def flap(*racks):
        outages = [fleet.fault("switch_reboot", rack) for rack in racks]
        until(
            lambda: not any(fleet.get(f"hosts/{h}")["reachable"] for h in PATCHED),
            "the silence",
            30,
        )
        time.sleep(2)
        for outage in outages:
            outage.end()
        until(lambda: all_hosts_heard(fleet), "the racks' return", 30)

    roll = fleet.roll([*PATCHED, "r2h0"], soak_s=0, max_hosts_down=4, not_before=time.time() + 3600)
    if not CONTROL:
        flap("r0", "r1", "r2")
    fleet.post(roll + "/change", not_before=1)
    until(lambda: fleet.get(roll)["hosts"]["done"] == 6, "two racks' patches", 90)
    flaps, end = 0, time.monotonic() + 100
    while time.monotonic() < end and not fleet.get(roll)["halted"]:
        flap("r0", "r1")
        flaps += 1
    MAY_MOVE.touch()
    end = time.monotonic() + 70
    while time.monotonic() < end and not fleet.get(roll)["halted"] and not fleet.flashes[6:]:
        within(6, lambda: fleet.flashes[6:]) or flap("r0", "r1")
    if not fleet.get(roll)["halted"]:
        return f"both patched racks, and no other, flapped {flaps} times in 100 s; the roll is {fleet.story(roll)}, and went on to {[f['host'] for f in fleet.flashes[6:]]}"


main(check)
