"""Short-lived guests on an otherwise empty canary start its soak again for ever, so the roll never goes on.

Breaks P16 and rolls.md, "How it widens". Scene: the soak is 6 s. Guests are created on the canary, run well for 4 s, and are deleted, with a second between them.
With `control` the first guest stays.

Cause: soak (core/fleet/jobs/health.cc) forgets all earlier time with guests whenever an empty host gets one.
"""

import time

from admitted_rig import CONTROL
from fleet import Fleet, main, shell_script, until, within

from tests.lab import sandbox

RUNS = sandbox.ROOT / "runs"


def check():
    fleet = Fleet(
        racks=1,
        flags={"patch-command": shell_script("patch", f"echo $1 >>{RUNS}"), "stuck-after-s": 20},
    )
    fleet.start()
    job = fleet.post("jobs", kind="rolling", hosts=["all"], soak_s=6, patch_deadline_s=20)["id"]
    shown = lambda: fleet.get(f"jobs/{job}")
    until(lambda: shown()["canary"]["state"] == "soaking", "the soak", 60)
    (canary,) = RUNS.read_text().split()
    is_decided = lambda: shown()["canary"]["state"] != "soaking" or shown()["halted"]
    for number in range(14):
        fleet.boot(f"build{number}", canary, 4)
        if within(20 if CONTROL else 4, is_decided):
            return None
        assert fleet.ferry(f"vm delete build{number} --yes").returncode == 0
        time.sleep(1)
    return f"{canary} has carried healthy guests for 56 s, and its soak of 6 s has not ended: {shown().get('reason')}"


main(check)
