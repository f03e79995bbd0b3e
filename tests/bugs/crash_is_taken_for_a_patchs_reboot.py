"""A host that crashes while it waits for a patch's reboot is opened, and the reboot that the patch arranged kills its guests.

Breaks P10, and the purpose of P66. controller.md lets a patch command of a roll with a level only arrange the reboot.

Scene: the command installs the level, has the BMC reboot the host later, and exits with 0. The roll rightly keeps the host closed. The host then loses power
for a moment. With `second` there is no crash: the command reboots the host, arranges a second reboot, and exits in silence, which controller.md forbids.
With `control` the arranged reboot is the only one.

Cause: has_patch_ended (core/fleet/status/patch_end.cc) takes any later boot for the one that the run arranged.
"""

import sys
import time

from admitted_rig import CONTROL
from fleet import Fleet, main, shell_script, until, within

from tests.lab import sandbox


def check():
    done, gate = sandbox.ROOT / "done", sandbox.ROOT / "gate"
    text = f"echo new >{sandbox.ROOT}/$1/patch-level; touch {done}.$1; until test -e {gate}; do sleep 0.1; done"
    fleet = Fleet(racks=1, flags={"patch-command": shell_script("patch", text)})
    fleet.start()
    fleet.boot("a", "r0h0")
    fleet.boot("b", "r0h1")
    fleet.post("jobs", kind="rolling", hosts=["r0"], patch_level="new", soak_s=600)
    name = until(lambda: next(sandbox.ROOT.glob("done.*"), None), "the patch", 60).suffix[1:]
    if "second" in sys.argv and not CONTROL:
        fleet.reboot(name)
    gate.touch()
    if "second" not in sys.argv:
        time.sleep(3)
        assert fleet.get(f"hosts/{name}")["state"] == "patching"
        if not CONTROL:
            fleet.reboot(name)
    runs_there = lambda vm: vm["host"] == name and vm["state"] == "running"
    within(12, lambda: any(map(runs_there, fleet.get("vms")["items"])))
    if killed := fleet.reboot(name):  # the one that the command arranged
        return f"the roll sent guests to {name} before the reboot that its patch had arranged, which killed {killed}"


main(check)
