"""An evacuation makes room by sending a bystander to a host with a patch that has killed a guest, though a sound host has room.

A roll patches r0h0 and r0h1, a guest dies on r0h1, and the halted roll is cancelled. So r0h0 is only a last resort.
Then r0h2 is evacuated, and a small guest must step aside for its large one.
With `control` the small guest is moved by a job of its own, which avoids r0h0.
"""

import time

from fleet import main, until
from promise_scenes import CONTROL
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=5, host_memory_mib=128)
    fleet.hosts["r0h0"].flags["memory-mib"] = 64
    fleet.start()
    roll = fleet.roll(["r0h0", "r0h1"], soak_s=600, canary_hosts=2)
    until(lambda: all(fleet.get(f"hosts/r0h{i}").get("patched") for i in (0, 1)), "the patches", 30)
    time.sleep(1)
    fleet.boot("victim", "r0h1")
    fleet.hosts["r0h1"].kill_guest("victim")
    assert fleet.outcome(roll, 20).get("halted")
    fleet.post(roll + "/cancel")
    fleet.boot("large", "r0h2", 96)
    fleet.boot("small3", "r0h3", 48)
    fleet.boot("small4", "r0h4", 48)
    time.sleep(3)
    job = fleet.job("migrate", vm="small3") if CONTROL else fleet.job("evacuate", hosts=["r0h2"])
    assert fleet.outcome(job, 60)["state"] == "completed", fleet.story(job)
    if sent := fleet.processes_on("r0h0"):
        return f"{sent[0]} stepped aside to r0h0, which has the bad patch, though a sound host had room: {fleet.where()}"


main(check)
