"""A patched host is cordoned, called safe and rebooted. It is uncordoned while it is down, and the roll fails it for that reboot.

Breaks P85: rolls.md fails a host that "reboots while it is in service". The host then crashes in service, and that must fail it.

Cause: `find_past_harm` (jobs/health.cc) asked whether the host is in service when its new boot is first heard, and not when it went down.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1, power_probe=False, flags={"patch-command": "true"})
    fleet.start()
    job = fleet.post("jobs", kind="rolling", hosts=["r0h0"], soak_s=600)["id"]
    host, roll = lambda: fleet.get("hosts/r0h0"), lambda: fleet.get(f"jobs/{job}")
    until(lambda: roll()["hosts"].get("done") == 1, "its patch", 60)
    fleet.post("hosts/r0h0/cordon")
    assert fleet.ferry("host safe-to-reboot r0h0 --wait --timeout 60").returncode == 0
    boot = host()["incarnation"]
    power_on = fleet.hosts["r0h0"].power_off()
    fleet.post("hosts/r0h0/uncordon")
    power_on()
    until(lambda: host()["incarnation"] != boot, "its return", 60)
    if within(3, lambda: roll().get("failures")):
        return f"r0h0 was safe to reboot, yet it has failed: {roll()['failures']}"

    until(lambda: host()["state"] == "in_service", "it to open", 60)
    until(lambda: not (fleet.hosts["r0h0"].data_dir / "closed").exists(), "its disk to say so", 60)
    fleet.reboot("r0h0")
    if not within(60, lambda: "rebooted by itself" in str(roll().get("failures"))):
        return "r0h0 crashed in service after its patch, and has not failed for it"


main(check)
