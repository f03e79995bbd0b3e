"""In a roll by hand, a host is silent past its deadline, is retried, and comes back. The operator ends its patch, and then resumes the roll.

`ferry host patched` is refused, and the host is offered for its patch again. With `reboot` it reboots to the new level instead, and
is offered again too. With `control` the roll is resumed first.
"""

import time

from fleet import main, until, within
from tool_scenes import CONTROL, FORM, HandFleet


def check():
    fleet = HandFleet(racks=1, hosts_per_rack=3, power_probe=False)
    fleet.start()
    roll = fleet.roll(["r0h2"], canary_hosts=0, max_hosts_down=1, patch_deadline_s=6)
    (first,) = until(fleet.due, "the first host", 60)
    silence = fleet.fault("crash", first)
    until(lambda: fleet.get(roll)["halted"], "the deadline", 60)
    fleet.post(roll + "/change", patch_deadline_s=900)
    fleet.post(f"hosts/{first}/retry")
    silence.end()
    until(lambda: fleet.host(first)["reachable"], "its return", 60)
    time.sleep(1)
    if CONTROL:
        fleet.post(roll + "/resume")
        until(fleet.due, "its turn", 60)
    if FORM:
        said = fleet.flash(first) or "it has the level"
    else:
        fleet.hosts[first].patch_level_file.write_text("new\n")
        said = fleet.ferry(f"host patched {first}").text.strip()
    if not CONTROL:
        fleet.post(roll + "/resume")
    if within(15, lambda: fleet.due() or fleet.has_stopped(roll)) == [first]:
        return f"{first} is offered for its patch again ({said})"


main(check)
