"""A host has one hung guest, and one that the before-move command refuses. A roll of width one stays on it, and patches no other host.

Either guest alone has the host put off: see `hung` and `vetoed`.
Cause: step_back_if_vetoed and step_back_if_guests_hang (jobs/put_off.cc) each wanted every guest that was left to be of their own kind.
"""

import signal

from fleet import main, shell_script, within
from roll_scenes import FORM, RolledFleet


def check():
    refused = "none" if FORM == "hung" else "busy"
    flags = {"before-move-command": shell_script("before", f'test "$1" != {refused}')}
    fleet = RolledFleet(racks=1, hosts_per_rack=3, flags=flags)
    fleet.start()
    for name, host, mib in ("busy", "r0h0", 8), ("hung", "r0h0", 8), ("large", "r0h1", 32):
        fleet.boot(name, host, mib)
    if FORM != "vetoed":
        fleet.hosts["r0h0"].kill_guest("hung", signal.SIGSTOP)
    job = fleet.roll(["r0h0", "r0h1"], soak_s=0, max_hosts_down=1)
    if not within(100, lambda: "large" not in fleet.processes_on("r0h1")):
        return f"after 100 s the roll has not begun on r0h1: {fleet.story(job)}"


main(check)
