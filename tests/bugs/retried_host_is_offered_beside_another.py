"""In a roll by hand, a host that is due falls silent, is skipped, and is retried while the next is being flashed. It comes back unpatched.

Both are then listed as patching and called safe, with max_hosts_down 1. Breaks P120 and P71.
With `control` it is retried once it is heard again.
Cause: kRetryAway goes straight to PATCHING. Only a command waits for room (has_room_to_patch, jobs/patching.cc), and "safe" does not.
"""

from fleet import main, until, within
from tool_scenes import CONTROL, HandFleet


def check():
    fleet = HandFleet(racks=1, hosts_per_rack=4)
    fleet.start()
    roll = fleet.roll(canary_hosts=0, max_hosts_down=1)
    (first,) = until(fleet.due, "the first host", 60)
    silence = fleet.fault("crash", first)
    until(lambda: not fleet.host(first)["reachable"], "its silence", 60)
    fleet.post(f"hosts/{first}/skip")
    (second,) = until(fleet.due, "the second host", 60)
    if not CONTROL:
        fleet.post(f"hosts/{first}/retry")
    silence.end()
    until(lambda: fleet.host(first)["reachable"], "its return", 60)
    if CONTROL:
        fleet.post(f"hosts/{first}/retry")
    if within(8, lambda: len(fleet.due()) > 1):
        return f"with max_hosts_down 1, {fleet.due()} are both patching and safe to reboot"
    return fleet.why_unfinished(roll)


main(check)
