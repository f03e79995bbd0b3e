"""`ferry plan` begins each later cell's notices only when that cell's turn comes, though a real roll gives them all at once.

Eight hosts in two cells need about two hours, after a notice of one day. The plan says that 48 hours are not enough.
With `control` they are in one cell.
"""

import json
import subprocess
import sys
import tempfile

from admitted_rig import CONTROL

from tests.lab import system


INVENTORY = {
    "host_link_mbit": 10000,
    "patch_s": 600,
    "window_hours": 48,
    "hosts": [
        {
            "id": f"h{n}",
            "rack": f"r{n // 2}",
            "cell": f"c{0 if CONTROL else n // 4}",
            "memory_mib": 65536,
        }
        for n in range(8)
    ],
    "vms": [
        {"id": f"vm{n}", "host": f"h{n % 8}", "memory_mib": 16384, "labels": ["tier=gold"]}
        for n in range(12)
    ],
    "rules": {"policies": [{"name": "gold", "selector": "tier=gold", "notice_s": 86400}]},
}

with tempfile.NamedTemporaryFile("w") as file:
    json.dump(INVENTORY, file)
    file.flush()
    done = subprocess.run(
        [system.program("ferry"), "plan", file.name], capture_output=True, text=True
    )
if done.returncode == 1:
    lines = done.stdout.splitlines()
    print(
        f"with a notice of 24 hours and two hours of work: {' '.join(lines[1].split())}. {lines[-1]}"
    )
sys.exit(done.returncode if done.returncode in (0, 1) else 2)
