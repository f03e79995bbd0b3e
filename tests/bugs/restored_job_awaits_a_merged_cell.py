"""A backup is made during a roll of two cells. The roll completes, the cells are merged as controller.md allows, and the backup is restored.

The roll comes back paused, and the runbook says to resume it. It is then `running` and held for ever, keeps its hosts from other jobs, and advises
submitting it again with the same key, which changes nothing. Breaks P55, P84 and Q30. With `control` the cells are not merged.
Cause: JobNews::pass_on (controller/cells/job_news.cc) passes on no news while any cell of the job is unavailable, even one that no longer exists.
"""

import signal

from admitted_rig import CONTROL, all_hosts_heard, back_up, restore
from fleet import credentials, main, until
from promise_scenes import must_ferry
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks_per_cell=1)
    fleet.start()
    fleet.boot("web", "r0h1")
    line = "roll all --patch-level new --soak-s 1 --max-hosts-down 2 --key weekend --detach"
    roll = "jobs/" + must_ferry(fleet, line).split()[-1]
    until(lambda: fleet.flashes, "the first patch", 60)
    back_up(fleet)
    assert fleet.outcome(roll, 90)["state"] == "completed"

    controller = fleet.controllers["c0"]
    if not CONTROL:
        credentials.HOSTS_FILE.write_text(
            credentials.HOSTS_FILE.read_text().replace("cell1", "cell0")
        )
        controller.process.send_signal(signal.SIGHUP)
        for name in ("r1h0", "r1h1"):
            fleet.hosts[name].flags["cell"] = "cell0"
            fleet.hosts[name].restart()
        until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    start = controller.crash()  # or else the old cell lasts for an hour
    restore(fleet)
    start()
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    resumed = fleet.ferry(f"job resume {roll[5:]}")
    if not CONTROL and resumed.returncode == 4 and "cell1" in resumed.text:
        must_ferry(fleet, f"job cancel {roll[5:]}")  # as it advises
    else:
        assert resumed.returncode == 0, resumed.text
    if fleet.outcome(roll, 40)["state"] not in ("completed", "cancelled"):
        return f"40 s after its resumption the roll is {fleet.story(roll)}"


main(check)
