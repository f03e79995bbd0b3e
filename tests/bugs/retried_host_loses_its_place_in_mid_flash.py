"""In a roll by hand, a host's flash takes its network away for longer than the deadline. It is retried, for another deadline.

The host is then heard again, before the reboot that ends its flash. It loses its place, and a second host is offered beside it,
with max_hosts_down 1. Breaks P71 and P120. With `control` it is not heard before that reboot.
With `canary` it is the roll's canary, is heard before the roll is resumed, and then goes off for that reboot. Breaks P70.
"""

import time

from fleet import main, until, within
from tool_scenes import CONTROL, FORM, HandFleet


def check():
    fleet = HandFleet(racks=1, hosts_per_rack=4, power_probe=False)
    fleet.start()
    fleet.fill(["r0h0", "r0h1"])
    limits = {"canary_hosts": 1 if FORM else 0, "max_hosts_down": 1, "patch_deadline_s": 8}
    roll = fleet.roll(["r0h0", "r0h2"], **limits)
    (first,) = until(fleet.due, "the first host", 60)
    is_heard = lambda: fleet.host(first)["reachable"]
    silence = fleet.fault("crash", first)
    until(lambda: fleet.get(roll)["halted"], "the deadline", 60)
    fleet.post(roll + "/change", patch_deadline_s=900)
    fleet.post(f"hosts/{first}/retry")
    if not FORM:
        fleet.post(roll + "/resume")
        assert not within(4, fleet.due)
    if not CONTROL:
        silence.end()
        until(is_heard, "its return", 60)
    if FORM:
        time.sleep(1)
        fleet.hosts[first].power_off()
        until(lambda: not is_heard(), "its reboot", 60)
        fleet.post(roll + "/resume")
    if second := within(10, lambda: set(fleet.due()) - {first}):
        return f"{second.pop()} is offered while {first} ({fleet.host(first)['state']}) is still in the flash for which it was called safe"


main(check)
