"""An agent goes back to 0.4, its guest is deleted, and its host reboots into this release. It tells of that guest's death.

So after a restore the deleted guest is announced as lost. Breaks "Lost needs evidence".
The previous release keeps its notes true, so the script leaves them as 0.4.0 did.
"""

import time

from admitted_rig import all_hosts_heard, back_up, crash_agent, restore, state_of
from fleet import Fleet, main, until, within

from tests.integration.rigs.previous_release import PROGRAMS as OLD


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    host = fleet.hosts["r0h0"]
    back_up(fleet)
    fleet.boot("db", "r0h0")
    uid = fleet.get("vms/db")["uid"]
    until(lambda: uid.encode() in (host.data_dir / "past").read_bytes(), "its note", 30)
    stale = (host.data_dir / "past").read_bytes()
    ours, host.programs = host.programs, OLD
    crash_agent(fleet, "r0h0")
    fleet.must("DELETE", f"/v1/vms/{uid}")
    until(lambda: state_of(fleet, uid) == 404, "the deletion", 60)
    host.programs = ours

    def reboot_with_stale_notes():
        power_on = host.power_off()
        (host.data_dir / "past").write_bytes(stale)
        (host.data_dir / "outcomes/past-is-kept").rmdir()
        time.sleep(0.3)
        power_on()

    restore(fleet, reboot_with_stale_notes)
    fleet.controllers["c0"].restart()
    until(lambda: all_hosts_heard(fleet), "a leader", 60)
    if within(2, lambda: state_of(fleet, uid) == "lost"):
        return "db was deleted under 0.4, and is now shown as lost"


main(check)
