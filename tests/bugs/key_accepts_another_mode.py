"""A repeated key with another body is answered with the first job, as if that were what was asked for.

    mode   the second request adds `--mode postcopy`
    whole  it adds `--whole-handover-ms 0`

With `control` it adds `--mode hybrid` or `--whole-handover-ms 1`, and is refused as promised.
"""

import sys
import time

from admitted_rig import CONTROL
from fleet import Fleet, main


def check():
    fleet = Fleet(flags={"default-mode": "hybrid"})
    fleet.controllers["c0"].whole_handover = True
    fleet.start()
    fleet.boot("vm", "r0h0")
    if "whole" in sys.argv:
        flag = f"--whole-handover-ms {int(CONTROL)}"
    else:
        flag = "--mode hybrid" if CONTROL else "--mode postcopy"
    soon = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 4))
    line = f"evacuate r0h0 --key tonight --not-before {soon}"
    assert fleet.ferry(line + " --detach").returncode == 0
    if fleet.ferry(f"{line} {flag} --timeout 60").returncode == 0:
        (move,) = fleet.get("migrations")["items"]
        return f"the same key with `{flag}` added exited with 0, and the move had the mode {move['mode']} and whole={move['whole']}"


main(check)
