"""A roll with no level is submitted to an upgraded leader, in the middle of an upgrade from 0.4. A controller of 0.4 then takes the cell.

The patch command does as controller.md allows: it arranges a reboot, exits, and prints its line in the next run. The leader of 0.4 opens the host
at that exit, sends it a guest, and the reboot kills the guest. Breaks P10, P81, P99 and Q75. With `control` every controller is upgraded.
Cause: `demands_word_after_boot` (jobs/commands.cc) means nothing to 0.4, and submit_job.cc accepts such a roll beside a controller of 0.4.
"""

from admitted_rig import CONTROL, all_hosts_heard
from fleet import Fleet, main, sandbox, shell_script, until, within
from promise_scenes import leader_of
from tests.integration.rigs.previous_release import PROGRAMS as OLD

ROOT = sandbox.ROOT
PATCH = f"""
test ! -e {ROOT}/$1.rebooted || exec echo "ferry: no reboot is pending"
: >{ROOT}/$1.arranged
"""


def check():
    fleet = Fleet(racks=1, controllers=3)
    for name, controller in fleet.controllers.items():
        controller.flags["patch-command"] = shell_script("patch", PATCH)
        controller.programs = None if CONTROL or name == "c0" else OLD
    fleet.start()
    fleet.boot("web", "r0h1")
    upgraded = fleet.controllers["c0"]
    while (leader := leader_of(fleet)) is not upgraded:
        leader.restart()
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    asked = fleet.ferry("roll all --soak-s 600 --detach")
    if asked.returncode == 4 and not CONTROL:
        assert "patch_level" in asked.text and not fleet.get("jobs")["items"], asked.text
        return None
    until((ROOT / "r0h0.arranged").exists, "the first run", 60)
    assert leader_of(fleet) is upgraded and not within(2, lambda: fleet.processes_on("r0h0"))
    start = upgraded.crash()
    leader_of(fleet)
    start()
    if within(25, lambda: fleet.processes_on("r0h0") and not fleet.processes_on("r0h1")):
        return f"r0h0 was opened though no run had printed the line, and its reboot killed {fleet.reboot('r0h0')}"


main(check)
