"""A forecast says that a job fits, and with no change in the fleet the job moves nothing.

    hung    the dry run of an evacuation whose guest Ferry shows as `unresponsive`
    plan    `ferry inventory` and `ferry plan`, for the same fleet
    window  the dry run of a job whose window closes before its guest's notice ends

With `control` the guest is well, and has no notice.
"""

import json
import os
import signal
import sys
import time

from admitted_rig import CONTROL, pid_of, state_of
from fleet import Fleet, main, until

from tests.lab import sandbox


FORM = next((word for word in sys.argv[1:] if word != "control"), "hung")


def check():
    policies = [{"name": "gold", "selector": "name=vm", "notice_s": 3600}]
    (rules := sandbox.ROOT / "rules.json").write_text(
        json.dumps({"policies": policies if FORM == "window" and not CONTROL else []})
    )
    fleet = Fleet(flags={"rules-file": rules})
    fleet.start()
    fleet.boot("vm", "r0h0")
    line = "evacuate r0h0"
    if FORM == "window":
        line += time.strftime(" --not-after %Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 20))
    elif not CONTROL:
        os.kill(pid_of(fleet, "r0h0", "vm"), signal.SIGSTOP)
        until(lambda: state_of(fleet, "vm") == "unresponsive", "the hang to show", 60)
    if FORM == "plan":
        inventory = json.loads(fleet.ferry("inventory --host-link-mbit 10000").text)
        (path := sandbox.ROOT / "mine.json").write_text(
            json.dumps(inventory | {"evacuate": ["r0h0"]})
        )
    if fleet.ferry(f"plan {path}" if FORM == "plan" else line + " --dry-run").returncode:
        return None
    if code := fleet.ferry(line + " --timeout 60").returncode:
        (job,) = fleet.get("jobs")["items"]
        return (
            f"the forecast exited with 0, and the job with {code}: it is {job['state']} with {job['vms']['moved']} guests moved, "
            f"and its guest is {state_of(fleet, 'vm')}"
        )


main(check)
