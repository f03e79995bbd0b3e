"""A roll skips its canary's soak of 600 s, if the source tells of the move's end before the canary tells of the guest.

The roll's only other guest may not run on the canary. The canary's reports are cut off for 1.2 s
around the end of the move. With `control` the same happens, but the other guest may run there.
"""

from fleet import main, until, within
from promise_scenes import CONTROL, moves
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=3)
    fleet.start()
    fleet.boot("web", "r0h1", 16)
    fleet.boot("confined", "r0h1", 8, more={} if CONTROL else {"host_selector": "name!=r0h0"})
    fleet.roll(["r0h0", "r0h1"], soak_s=600, bandwidth_mbit=40)
    until(
        lambda: any(m.get("bytes_done", 0) > 12 << 20 for m in moves(fleet)),
        "the move's last second",
        30,
    )
    fleet.fault("cut", ("r0h0", "c0"), for_s=1.2)
    if within(15, lambda: len(fleet.flashes) > 1):
        taken = fleet.flashes[1]["start"] - fleet.flashes[0]["end"]
        return f"the canary has {fleet.processes_on('r0h0')}, and r0h1 was patched {taken:.0f} s after it, with a soak of 600 s"


main(check)
