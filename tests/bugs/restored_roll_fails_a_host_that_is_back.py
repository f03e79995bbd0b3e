"""A restored roll, while it waits to be resumed, fails a sound host as overdue, and blames the patch.

Breaks P85, P132 and P151. The level is then suspect, so no host that has it takes a guest.

Scene: a backup is taken while a host is away for its patch. It comes back at the level, and the backup is restored. The operator
takes longer than `--patch-deadline-s` (10 here, an hour by default) to get to that job.
With `checking` the backup is from during the canary's health command, and the roll completes before the restore.
With `control` the operator resumes the roll at once.
"""

from admitted_rig import all_hosts_heard, back_up, restore
from fleet import main, sandbox, shell_script, until, within
from tool_scenes import CONTROL, FORM, HandFleet, say

ASKED, WELL = sandbox.ROOT / "asked", sandbox.ROOT / "well"
DEADLINE_S = 10


def check():
    health = shell_script("health", f": >{ASKED}; until test -e {WELL}; do sleep 0.1; done")
    fleet = HandFleet(racks=1, hosts_per_rack=3, flags={"health-command": health})
    fleet.start()
    fleet.fill()
    roll = fleet.roll(soak_s=1, patch_deadline_s=DEADLINE_S)
    if FORM == "checking":
        assert fleet.patch_until(ASKED.exists)
    else:
        WELL.touch()
        assert fleet.patch_until(lambda: len(fleet.flashed) == 2)
        until(fleet.due, "the last host", 30)
    back_up(fleet)
    WELL.touch()
    assert fleet.patch_until(lambda: fleet.has_stopped(roll))["state"] == "completed"
    restore(fleet)
    until(lambda: fleet.get(roll)["state"] == "paused", "the restored roll", 60)
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    if CONTROL:
        fleet.post(roll + "/resume")
    within(DEADLINE_S + 5, lambda: fleet.has_stopped(roll))
    say(fleet.story(roll))
    if fleet.get(roll).get("failures"):
        status, answer = fleet.call("POST", "/v1/vms", {"id": "fresh", "memory_mib": 4})
        return f"every host is patched and well, but the roll is {fleet.story(roll)}; a new guest gets {status} {answer.get('error', '')}"


if __name__ == "__main__":
    main(check)
