"""A roll whose host has failed its patch ends as `completed`, with no reason, once that host has been evacuated urgently.

Breaks P72 (each host that the reason does not name has the level) and P104; rolls.md: "A job that ends with failures that it tolerated is `failed`,
and so is a roll that could not patch a host which you did not skip."

Scene: the patch command fails on r0h0, which the roll tolerates. While the next host is patched, r0h0 gets `ferry evacuate --urgent`.
With `control` it does not.

Cause: `join` (jobs/jobs.cc) takes the host out of the roll, and `ending_of` looks only at the hosts that the job still has.
"""

from admitted_rig import *


def check():
    began, go = sandbox.ROOT / "began", sandbox.ROOT / "go"
    script = f"[ $1 != r0h0 ] || exit 1; touch {began}; until [ -e {go} ]; do sleep 0.1; done; {SAY_NO_REBOOT}"
    fleet = Fleet(racks=1, flags={"patch-command": shell_script("patch", script)})
    fleet.start()
    roll = fleet.ferry("roll all --patch-level new --soak-s 0 --max-failed-hosts 1", wait=False)
    until(began.exists, "the second host's patch", 30)
    assert "patch command failed" in fleet.get("hosts/r0h0")["reason"]
    if not CONTROL:
        assert fleet.ferry("evacuate r0h0 --urgent").returncode == 0
    fleet.reboot("r0h1", level="new")
    go.touch()
    said = roll.communicate(timeout=60)[0]
    say(said)
    job = next(one for one in fleet.get("jobs")["items"] if one["kind"] == "rolling")
    if job["state"] == "completed" and "r0h0" not in job.get("reason", ""):
        return f"r0h0 failed its patch and is unpatched, yet the roll completed with no reason, and exit code {roll.returncode}"


main(check)
