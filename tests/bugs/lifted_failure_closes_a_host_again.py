"""A failed host that was uncordoned during its roll is closed for that old failure again, when a later evacuation is cancelled.

Breaks P56 (a cancel reopens the hosts that were not yet called safe) and P47. With `control` the host is uncordoned after its roll has ended.

Cause: uncordon (core/fleet/jobs/commands.cc) keeps `patch_failure` while the roll lasts. Only phase FAILED hides it (judge_hosts.cc), and the next job replaces the phase.
"""

from fleet import *


def check():
    fleet = Fleet(racks=1, flags={"patch-command": "false"})
    fleet.start()
    state = lambda path: fleet.get(path)["state"]

    def cancel(job):
        fleet.post(f"jobs/{job}/cancel")
        until(lambda: state(f"jobs/{job}") == "cancelled", "the job's end", 30)

    roll = fleet.post("jobs", kind="rolling", hosts=["r0h0"])["id"]
    until(lambda: state(f"jobs/{roll}") == "halted", "the roll to halt", 30)
    if "control" in sys.argv:
        cancel(roll)
    until(lambda: fleet.call("POST", "/v1/hosts/r0h0/uncordon")[0] == 200, "the uncordon", 30)
    cancel(roll)
    until(lambda: fleet.get("hosts/r0h0")["state"] == "in_service", "the host", 30)
    time.sleep(2)
    fleet.boot("web", "r0h0")
    cancel(fleet.post("jobs", kind="evacuate", hosts=["r0h0"], not_before=time.time() + 3600)["id"])
    if not within(10, lambda: state("hosts/r0h0") == "in_service"):
        return (
            f"after a cancelled evacuation r0h0 stays closed: {fleet.get('hosts/r0h0')['reason']}"
        )


main(check)
