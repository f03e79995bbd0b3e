"""After a restore, a host that is in service with guests is listed as `patching`. The runbook says to patch and reboot the hosts of that list.

Breaks P21 and P10; runbook.md, "patch the hosts that `ferry hosts --state patching` lists, and reboot them".

Scene: a roll has no patch command. A backup is made while a host waits for its patch. The roll completes, the host gets a guest, and the backup is restored.
With `control` the backup is made before the roll.

Cause: the restored roll finds the host at its level, and `adopt_patched` (jobs/jobs.cc) puts it in the phase CHECKING, where it stays until the roll is resumed.
`state_of` (status/judge_hosts.cc) shows that phase as `patching`, whatever guests the host has.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    listed = lambda: [host["id"] for host in fleet.get("hosts?state=patching")["items"]]
    back_up(fleet)
    job = fleet.post("jobs", kind="rolling", hosts=["r0h0"], patch_level="new", soak_s=1)["id"]
    until(listed, "the host's turn", 30)
    if not CONTROL:
        back_up(fleet)
    fleet.reboot("r0h0", level="new")
    assert fleet.ferry(f"job watch {job} --timeout 60").returncode == 0
    fleet.boot("web", "r0h0")
    restore(fleet)
    states = lambda: [one["state"] for one in fleet.get("jobs")["items"]]
    until(lambda: "completed" not in states(), "the restore", 60)
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    time.sleep(1)
    if not within(10, lambda: not listed()):
        return f"'ferry hosts --state patching' lists {listed()}, whose reboot killed {fleet.reboot('r0h0')}"


main(check)
