"""`ferry host safe-to-reboot` succeeds for a host that a roll is about to open. One reboot on that answer, 3 s later, kills a guest.

Breaks P43 and P10, and the runbook's one rule.

Scene: the roll's patch needs no reboot, and is over. While the health command runs, an operator asks whether the host is safe, and reboots it.
With `control` the patch has rebooted the host, and the answer is no. With `patch` the operator asks while the patch command still runs.

Cause: `Judge::status_of` (status/judge_hosts.cc) passes on the host's "safe" while a command of its roll runs, which may end by opening it with no further reboot.
"""

from admitted_rig import *


def check():
    root = sandbox.ROOT
    wait = lambda kind: shell_script(
        kind, f"touch {root}/{kind}-began; until [ -e {root}/{kind}-done ]; do sleep 0.1; done"
    )
    fleet = Fleet(racks=1, flags={"patch-command": wait("patch"), "health-command": wait("health")})
    fleet.start()
    fleet.boot("web", "r0h1")
    fleet.post("jobs", kind="rolling", hosts=["all"])
    until((root / "patch-began").exists, "the patch", 30)
    if CONTROL:
        fleet.reboot("r0h0")
    was_safe = "patch" in sys.argv and fleet.ferry("host safe-to-reboot r0h0").returncode == 0
    (root / "patch-done").touch()
    until((root / "health-began").exists, "the health command", 30)
    is_safe = fleet.ferry("host safe-to-reboot r0h0").returncode == 0
    (root / "health-done").touch()
    if was_safe:
        until(lambda: fleet.processes_on("r0h0"), "its guest", 60)
        return (
            f"r0h0 was called safe in mid-patch, and its first reboot killed {fleet.reboot('r0h0')}"
        )
    time.sleep(3)
    if is_safe and (killed := fleet.reboot("r0h0")):
        return f"r0h0 was called safe, and its first reboot since, 3 s later, killed {killed}"


main(check)
