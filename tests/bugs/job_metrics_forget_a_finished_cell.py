"""An evacuation spans two cells. When one cell's part ends, the job's guests and bytes in /metrics go back.

controller.md says to add a cell's figures up over controllers, but a leader shows only the parts that are active.
With `control` the job is in one cell.
"""

import re

from promise_scenes import *
from tests.lab.plan.topology import METRICS_PORT


def check():
    gate = shell_script("gate", '[ "$1" = quick ] || sleep 50')
    fleet = Fleet(
        racks=2,
        hosts_per_rack=2,
        racks_per_cell=2 if CONTROL else 1,
        flags={"before-move-command": gate},
    )
    fleet.start()
    fleet.boot("quick", "r0h0")
    fleet.boot("slow", "r1h0")
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0", "r1h0"])["id"]
    until(lambda: fleet.get(f"jobs/{job}")["vms"]["moved"] == 1, "the first move", 30)
    time.sleep(4)
    link = http.client.HTTPConnection(leader_of(fleet).place.address, METRICS_PORT)
    link.request("GET", "/metrics")
    text = link.getresponse().read().decode()
    moved = sum(map(float, re.findall(r'(?m)^ferry_job_guests\{.*state="moved".*\} (\S+)', text)))
    assert fleet.get(f"jobs/{job}")["state"] == "running"
    if moved != 1:
        return f"a running job has moved 1 guest, and ferry_job_guests adds up to {moved:g} moved"


main(check)
