"""A host fails its patch, and the store is saved. The host is retried, and in mid-patch the store goes back to that copy.

The controller that began the run is the last to start. The host tells of the run, but recall_run (jobs/forgotten.cc) ignores it, as the
old record has the host past its turn in that roll. It is uncordoned in mid-patch, and the patch's reboot kills a guest.
Breaks P66 and P67. With `backup` the copy is a backup, and the host's agent is heard a little late. With `control` the copy is from before the roll.
"""

import shutil
import sys
from pathlib import Path

from admitted_rig import BACKUP, CONTROL, all_hosts_heard, back_up, say
from fleet import Fleet, main, shell_script, until, within

from tests.lab import sandbox

RUNS, TRIED = sandbox.ROOT / "runs", sandbox.ROOT / "tried"
FROM_BACKUP = "backup" in sys.argv


def check():
    command = shell_script("patch", f"mkdir {TRIED} && exit 1; echo $$ >>{RUNS}; sleep 300")
    fleet = Fleet(racks=1, controllers=3, flags={"patch-command": command})
    fleet.start()
    controllers = list(fleet.controllers.values())
    is_well = lambda: controllers[0].store_status() == "whole" and all_hosts_heard(fleet)

    def save():
        until(is_well, "the store", 60)
        if FROM_BACKUP:
            return back_up(fleet)
        for one in controllers:
            one.stop_store()
        for one in controllers:
            shutil.copytree(one.data_dir, one.folder / "old")
            one.boot()
        until(is_well, "the store", 60)

    if CONTROL:
        save()
    roll = "jobs/" + fleet.post("jobs", kind="rolling", hosts=["r0h0"])["id"]
    until(lambda: fleet.get(roll).get("halted"), "the halt", 30)
    within(2, lambda: False)  # the first run's lock goes
    if not CONTROL:
        save()
    fleet.post("hosts/r0h0/retry")
    fleet.post(roll + "/resume")
    until(RUNS.exists, "the second run", 30)
    owner = fleet.controllers[until(fleet.leader, "a leader", 30)]
    assert fleet.ferry("host uncordon r0h0").returncode != 0

    for one in controllers:
        one.stop_store()
    starts = {one: one.crash() for one in controllers}
    if FROM_BACKUP:
        start_agent = fleet.hosts["r0h0"].crash()
        done = controllers[0].ask_store("recover", "--others-are-gone", "--from", BACKUP)
        done.check_returncode()
    else:
        for one in controllers:
            shutil.rmtree(one.data_dir)
            shutil.copytree(one.folder / "old", one.data_dir)
    for one in controllers:
        one.boot()
        if one is not owner:
            starts[one]()
    if FROM_BACKUP:
        until(lambda: fleet.get("hosts/r0h1")["reachable"], "the other host", 60)
        within(4, lambda: False)
        start_agent()
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    if fleet.call("POST", f"/v1/{roll}/cancel")[0] != 404:
        until(lambda: fleet.get(roll)["state"] == "cancelled", "the roll's end", 30)
    done = fleet.ferry("host uncordon r0h0")
    say(done.text)
    is_open = lambda: fleet.get("hosts/r0h0")["state"] == "in_service"
    if done.returncode == 0 and within(10, is_open):
        fleet.boot("web", "r0h0")
        assert Path("/proc", RUNS.read_text().split()[0]).exists()
        return f"r0h0 was uncordoned in mid-patch, and the patch's reboot killed {fleet.reboot('r0h0')}"


main(check)
