"""After a restore, a new roll opens a host that an evacuation has closed. The host's next reboot kills a guest.

Breaks P83 (a roll does not open a host that an evacuation closed; it stays closed through a lost store) and rolls.md, "no lost store can give it guests between two reboots".

Scene: a backup is made with no job in it. Every host has the level already. r0h0 is then evacuated for work that takes two reboots, and has had the first.
The backup is restored, and the roll is submitted again, as the runbook says. With `command` there is a patch command, which returns at once as the host has the patch.
With `control` nothing is restored.

Cause: `is_in_forgotten_patch` (jobs/jobs.cc) takes any host that is closed with no record for one that a roll had closed.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1, flags={"patch-command": "true"} if "command" in sys.argv else {})
    for host in fleet.hosts.values():
        host.patch_level_file.write_text("new\n")
    fleet.start()
    host = lambda: fleet.get("hosts/r0h0")
    back_up(fleet)
    assert fleet.ferry("evacuate r0h0").returncode == 0
    assert fleet.ferry("host safe-to-reboot r0h0").returncode == 0
    if not CONTROL:
        restore(fleet)
        until(lambda: fleet.call("GET", "/v1/jobs")[1].get("items") == [], "the restore", 60)
        until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    boot = host()["incarnation"]
    fleet.reboot("r0h0")
    until(lambda: host()["incarnation"] != boot, "its return", 30)
    time.sleep(1)
    say(fleet.ferry("roll all --patch-level new --soak-s 1 --timeout 30").text, host())
    if host()["state"] != "in_service":
        return None
    fleet.boot("web", "r0h0")
    return f"a new roll opened the evacuated r0h0, whose next reboot killed {fleet.reboot('r0h0')}"


main(check)
