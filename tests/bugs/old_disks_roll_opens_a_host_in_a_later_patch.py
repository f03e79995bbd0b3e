"""A roll that old disks bring back runs on, and opens a host that a later roll has closed for its own patch. That patch's reboot kills a guest.

Breaks P83, P66 and P14, and rolls.md: "no lost store can give it guests between two reboots".

Scene: the store's disk is copied while a roll patches a host. That roll ends. A later roll's command stages firmware on the host, has the BMC reboot it later,
and exits with 0, so the host rightly stays closed. The old disk then comes back. The first roll repeats its own run, which finds nothing to do, and opens the host.
The first roll names no level. These forms hold: with `level` it names one, and with `evacuation` it is an evacuation that has closed the host.
With `control` the same state comes back by `ferry-store recover`, which pauses the roll.

Cause: awaits_operator (core/fleet/jobs/patching.cc) knows an old job only by the store's id, which old disks keep. Only cordons and evacuations are dated on the host.
"""

import sys
import time

from admitted_rig import CONTROL, all_hosts_heard, back_up, restore
from fleet import Fleet, main, shell_script, until, within

from tests.lab import sandbox

GO, RUNS = sandbox.ROOT / "go", sandbox.ROOT / "runs"


def check():
    RUNS.touch()
    text = f"""echo $FERRY_PATCH_LEVEL >>{RUNS}; until test -e {GO}; do sleep 0.1; done
test $FERRY_PATCH_LEVEL = v2 && exit 0 # the BMC will reboot it into v2
echo v1 >{sandbox.ROOT}/$1/patch-level"""
    fleet = Fleet(racks=1, flags={"patch-command": shell_script("patch", text)})
    fleet.start()
    member = fleet.controllers["c0"]
    state = lambda: fleet.get("hosts/r0h0")["state"]
    level = {"patch_level": "v1"} if "level" in sys.argv else {}
    job = fleet.post("jobs", kind="rolling", hosts=["r0h0"], soak_s=1, **level)["id"]
    until(RUNS.read_text, "the patch", 30)
    time.sleep(1)
    back_up(fleet)
    member.remember_disk()
    fleet.reboot("r0h0", level="v1")
    GO.touch()
    assert fleet.ferry(f"job watch {job} --timeout 60").returncode == 0
    if "evacuation" in sys.argv:
        assert fleet.ferry("evacuate r0h0").returncode == 0
    else:
        fleet.post("jobs", kind="rolling", hosts=["r0h0"], patch_level="v2", soak_s=1)
        until(lambda: "v2" in RUNS.read_text(), "the later patch", 30)
    time.sleep(3)
    assert state() != "in_service"
    restore(fleet) if CONTROL else member.power_off("old")()
    time.sleep(4)
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    is_open = within(15, lambda: state() == "in_service")
    if is_open:
        fleet.boot("web", "r0h0")
        return f"the old roll opened r0h0, and the reboot that the later job had closed it for killed {fleet.reboot('r0h0', level='v2')}"


main(check)
