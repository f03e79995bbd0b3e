"""An uncordon exits with 0, and its host never comes back into service.

Breaks P47 and P40. Scene: r0h0 was cordoned, and is then evacuated with its rack. It is done, and is uncordoned while the job is paused with a guest left on r0h1.
The job then completes. With `control` the host had no cordon, so the uncordon is refused.

Cause: `uncordon` (jobs/commands.cc) accepts the command for a host that a job holds if it is also cordoned or quarantined, but leaves `evacuated` set.
"""

from admitted_rig import *


def check():
    fleet = HeldFleet(["prepare"])
    fleet.start()
    fleet.boot("web", "r0h1")
    if not CONTROL:
        fleet.post("hosts/r0h0/cordon")
    job = fleet.post("jobs", kind="evacuate", hosts=["r0"])["id"]
    until(lambda: fleet.get(f"jobs/{job}")["hosts"].get("done") == 1, "the empty host", 30)
    done = fleet.ferry("host uncordon r0h0")
    fleet.release()
    assert fleet.ferry(f"job watch {job} --timeout 60").returncode == 0
    state = lambda: fleet.get("hosts/r0h0")["state"]
    if done.returncode == 0 and not within(10, lambda: state() == "in_service"):
        return (
            f"'ferry host uncordon r0h0' exited with 0, and after the job r0h0 is still {state()}"
        )


main(check)
