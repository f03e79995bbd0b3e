"""A guest has every page, its load hangs for good, and its source is declared dead. No request then ends its move.

The guest stays `migrating`, its deletion and an abort get 409, and a cancelled job stays `cancelling`.
Forms: `postcopy` (the default), which 0.4 ended, and `whole`. With `control` the source lives, and gets the guest back.
Breaks P54 and P40. Cause: Destination::loads_with_all_pages() makes it ignore every verdict.
"""

import os
import signal
import sys

from admitted_rig import CONTROL, HeldFleet, pid_of, say, state_of
from fleet import ENDED, main, until, within

HOW = {"mode": "hybrid" if "whole" in sys.argv else "postcopy", "whole_handover_ms": 5000}


def check():
    fleet = HeldFleet(["handover"], racks=1, flags={"power-probe": None, "stuck-after-s": 5})
    fleet.start()
    fleet.boot("vm", "r0h0", 16, pattern="zipf", accesses_per_s=100)
    job = fleet.move("vm", "r0h1", **HOW)
    vm = fleet.get("vms/vm")
    os.kill(pid_of(fleet, "r0h1", "vm"), signal.SIGSTOP)
    fleet.release()
    missing = lambda: int(fleet.hosts["r0h1"].ask()["migrations"][0]["pages_missing"])
    until(lambda: missing() == 0, "every page to arrive")
    if not CONTROL:
        fleet.fault("power_off", "r0h0")
        declare = lambda: fleet.call("POST", "/v1/hosts/r0h0/declare-dead")[0] == 200
        until(declare, "the declaration", 60, 1)
    abort = fleet.call("POST", f"/v1/migrations/{vm['migration']}/abort")[0]
    fleet.call("POST", f"/v1/jobs/{job}/cancel")
    if within(30, lambda: fleet.get(f"jobs/{job}")["state"] in ENDED):
        say(state_of(fleet, "vm"))
        return None
    say(fleet.concerns())
    deletion = fleet.call("DELETE", "/v1/vms/" + vm["uid"])[0]
    if deletion == 409:
        return (
            f"30 s after an abort ({abort}) and a cancel, the job is {fleet.get(f'jobs/{job}')['state']}, "
            f"the hung guest is {state_of(fleet, 'vm')}, and its deletion gets 409"
        )
    if not within(30, lambda: fleet.get(f"jobs/{job}")["state"] in ENDED):
        return f"the job did not end after its hung guest's deletion ({deletion})"
    if not within(30, lambda: state_of(fleet, "vm") == 404 and not fleet.hosts["r0h1"].images()):
        return f"the hung guest is {state_of(fleet, 'vm')} after its deletion ({deletion})"


main(check)
