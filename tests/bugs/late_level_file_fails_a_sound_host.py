"""A roll halts for a sound host, if the host's level file is written 2 s after its agent has started.

The patch command reboots the host, waits until the file has the level, and says that no reboot is pending.
With `silent` the run that reboots prints nothing, and only the next one says so.
With `control` the file is written before the agent starts.
"""

import time

from fleet import main, shell_script
from promise_scenes import CONTROL
from roll_scenes import FORM, PATCH, RolledFleet


class LateFleet(RolledFleet):
    def flash(self, host, level):
        file = self.hosts[host].patch_level_file
        file.unlink()  # it is under /run
        killed = self.reboot(host, level if CONTROL else None)
        time.sleep(2)
        file.write_text(level + "\n")
        time.sleep(3)
        return killed


def check():
    silent = shell_script("silent", PATCH.replace("\nfi\n", "\n  exit 0\nfi\n"))
    flags = {"patch-command": silent} if FORM == "silent" else {}
    fleet = LateFleet(racks=1, hosts_per_rack=2, flags=flags)
    fleet.start()
    fleet.boot("web", "r0h1")
    job = fleet.outcome(fleet.roll(soak_s=1), 60)
    if job["state"] != "completed":
        assert "level" in job["reason"], job
        return f"r0h0's file has said 'new' since before its patch command ended, and the roll is {job['state']}: {job['reason']}"


main(check)
