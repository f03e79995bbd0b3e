"""A roll begins its first patch just before `--not-after`, so the host is flashed and rebooted after the window has closed.

rolls.md admits this, under "When its window closes". Scene: the window has 3 s left, the patch takes 15 s, and its time limit is 20 s. With `control` the window has 60 s left.

Cause: lacks_time_to_patch goes only by the roll's longest patch so far, which is 0 at first.
"""

import time

from admitted_rig import CONTROL
from fleet import Fleet, main, shell_script, within

from tests.lab import sandbox

ENDS = sandbox.ROOT / "ends"


def check():
    patch = shell_script("patch", f"sleep 15; date +%s.%N >{ENDS}")
    fleet = Fleet(racks=1, flags={"patch-command": patch, "patch-time-limit-s": 20})
    fleet.start()
    end = time.time() + (60 if CONTROL else 3)
    request = dict(kind="rolling", hosts=["r0h0"], soak_s=0, patch_deadline_s=20, not_after=end)
    if fleet.call("POST", "/v1/jobs", request)[0] == 422:
        return None
    has_run = within(25, lambda: ENDS.exists() and ENDS.read_text())
    assert has_run or not CONTROL
    if has_run and float(has_run) > end:
        return f"the roll's first patch ended {float(has_run) - end:.0f} s after its window"


main(check)
