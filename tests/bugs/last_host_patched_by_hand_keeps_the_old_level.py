"""The operator patches a roll's last host without a reboot: writes its level file, and runs `ferry host patched`. The roll has no soak.

The roll ends before the agent has read the file. It says that the host is at the old level, and the host shows that level for good,
so the same roll, submitted again, patches it again. Breaks P72. With `control` the operator waits for 2 s before saying so.
Cause: is_to_adopt_level (status/patch_end.cc) needs a job that is still active, and a vouched host is not given kTimeToReadLevel.
"""

import time

from fleet import main, until, within
from tool_scenes import CONTROL, HandFleet


def check():
    fleet = HandFleet(racks=1, hosts_per_rack=3)
    fleet.start()
    for host in fleet.hosts:
        roll = fleet.roll([host], canary_hosts=0)
        until(fleet.due, "its turn", 60)
        fleet.hosts[host].patch_level_file.write_text("new\n")
        if CONTROL:
            time.sleep(2)
        assert fleet.ferry(f"host patched {host}").returncode == 0
        until(lambda: fleet.has_stopped(roll), "the end", 60)
        if not within(30, lambda: fleet.host(host)["patch_level"] == "new"):
            fleet.roll([host], canary_hosts=0)
            again = within(5, fleet.due)
            return f"the roll is {fleet.story(roll)}; 30 s later {host} is still at '{fleet.host(host)['patch_level']}', and a second roll offers {again}"


main(check)
