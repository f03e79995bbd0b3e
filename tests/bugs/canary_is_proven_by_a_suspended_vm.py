"""A roll tries its canary with a VM that is suspended, though running ones are there, and calls the patch proven.

The firmware resets each guest that runs on it. Three hosts: one empty, one with a suspended VM, one with two running VMs.
With `control` that VM is not suspended.
"""

import os
import time

from canary_passes_despite_a_restart import boot_vm
from libvirt_rig import run
from promise_scenes import CONTROL
from roll_scenes import RolledFleet

from tests.lab.fleet.host import GUEST_RECORD_DIR


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=3, real_vms=True)
    fleet.start()
    for name, host in ("idle", "r0h1"), ("web", "r0h2"), ("db", "r0h2"):
        boot_vm(fleet, name, host)
    if not CONTROL:
        fleet.hosts["r0h1"].libvirt.virsh("suspend", "idle")
        time.sleep(2)
    roll, struck = fleet.roll(soak_s=8), set()
    while not (job := fleet.get(roll)).get("halted") and job["canary"]["state"] != "passed":
        assert job["state"] == "running" and time.time() < job["created_at"] + 120, job
        for vm in fleet.get("vms")["items"]:
            if (vm["host"], vm["state"]) == ("r0h0", "running") and vm["id"] not in struck:
                struck.add(vm["id"])
                time.sleep(2)
                with open(GUEST_RECORD_DIR / vm["id"], "r+b") as disk:
                    os.pwrite(disk.fileno(), b"!", 512)
        time.sleep(0.1)
    if not job.get("halted"):
        there = fleet.hosts["r0h0"].libvirt.domains()
        end = fleet.outcome(roll, 60)
        return (
            f"the canary was proven with only {there} on it, and {len(fleet.flashes)} of 3 hosts "
            f"got the bad firmware before the roll was {end['state']}"
        )


run(check)
