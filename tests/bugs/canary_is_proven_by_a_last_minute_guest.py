"""A canary that soaked empty counts as having carried guests, if one is created on it just before the end.

Breaks P70 and P86: the roll no longer says that it proves only that the patch boots, and by reading other cells then need no canary.
With `control` no guest is created.

Cause: `soak` (jobs/health.cc) does not start the soak again when an empty host gets its first guest other than by a move.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1, flags={"patch-command": "true"})
    fleet.start()
    job = fleet.post("jobs", kind="rolling", hosts=["all"], soak_s=6)["id"]
    shown = lambda: fleet.get(f"jobs/{job}")
    until(lambda: shown()["canary"]["state"] in ("soaking", "passed"), "the soak", 60)
    time.sleep(4)
    if not CONTROL:
        fleet.boot("web", "r0h0")
    until(lambda: shown()["canary"]["state"] == "passed", "the soak's end", 60)
    if not CONTROL:
        assert fleet.ferry("vm delete web --yes").returncode == 0
        carried_s = time.time() - fleet.get("events?kind=vm&vm=web")["items"][0]["time"]
    until(lambda: shown()["state"] in ENDED, "the roll's end", 60)
    if "proves only" not in shown().get("reason", "") and (CONTROL or carried_s < 6):
        return f"the canary was proven by {carried_s:.0f} s with a guest, in a soak of 6 s"


main(check)
