"""A sound canary fails for a reboot that its guest had on another host.

The guest leaves the soaking canary, reboots on an unpatched host, and the roll sends it to the canary again.
With `control` it does not reboot.
"""

import time

from canary_passes_despite_a_restart import boot_vm, strike
from fleet import until
from libvirt_rig import run
from promise_scenes import CONTROL
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=2, real_vms=True)
    fleet.start()
    boot_vm(fleet, "a", "r0h1")
    roll = fleet.roll(soak_s=15)
    until(lambda: fleet.get(roll)["canary"]["state"] == "soaking", "the soak", 90)
    fleet.post(roll + "/pause")
    assert fleet.outcome(fleet.job("migrate", vm="a"), 30)["state"] == "completed"
    if not CONTROL:
        strike("a")
        until(lambda: fleet.get("vms/a").get("reboots"), "the reboot to be shown", 30)
    time.sleep(3)
    fleet.post(roll + "/resume")
    until(lambda: len(fleet.flashes) > 1 or fleet.get(roll).get("halted"), "a verdict", 90)
    if fleet.get(roll).get("halted"):
        return (
            f"a rebooted only on r0h1, which lacks the patch, and the roll is {fleet.story(roll)}"
        )


run(check)
