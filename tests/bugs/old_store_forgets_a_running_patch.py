"""The lock of a patch that still runs is lost when the store goes back. The host is then uncordoned in mid-patch, and the patch's reboot kills a guest.

Breaks P66 and P67.

Scene: the backup is from before the roll, and the patch command runs throughout.
- `restarted`: the only controller is restarted while its store is down, and the backup is restored. The run outlives it, as under the shipped unit.
- `old_disks`: there are three controllers. The one that began the run is frozen while all three members go back to old disks.
- `twice`: there are three controllers, which are all restarted while the store is restored. The roll is submitted again, as the runbook says,
  and a leader on another machine starts a second run for the host beside the first.
- `owner_down`: likewise, but the one that began the run is still down when the host is uncordoned.
With `control` no controller is restarted or frozen.

Cause: PatchLocks::take_turn (controller/services/patch_locks.cc) writes a lock again only from its memory, and tries the local lock only for hosts that it has a key for.
"""

import shutil
import sys
import time
from pathlib import Path

from admitted_rig import BACKUP, CONTROL, all_hosts_heard, back_up
from fleet import Fleet, main, shell_script, until, within

from tests.lab import sandbox


FORM = next(
    (word for word in ("old_disks", "twice", "owner_down") if word in sys.argv), "restarted"
)
RUNS = sandbox.ROOT / "runs"


def check():
    command = shell_script("patch", f"echo $$ >>{RUNS}; sleep 300")
    fleet = Fleet(
        racks=1, controllers=1 if FORM == "restarted" else 3, flags={"patch-command": command}
    )
    fleet.start()
    controllers = list(fleet.controllers.values())
    until(lambda: controllers[0].store_status() == "whole", "the store", 60)
    back_up(fleet)
    if FORM == "old_disks":
        for one in controllers:
            one.stop_store()
        for one in controllers:
            shutil.copytree(one.data_dir, one.folder / "old")
            one.boot()
        until(
            lambda: controllers[0].store_status() == "whole" and all_hosts_heard(fleet),
            "the store",
            60,
        )
        time.sleep(8)
    roll = lambda: fleet.post("jobs", kind="rolling", hosts=["r0h0"])
    roll()
    until(RUNS.exists, "the patch", 30)
    (owner,) = (one for one in controllers if "patch_started" in one.log_path.read_text())
    time.sleep(1)
    assert fleet.ferry("host uncordon r0h0").returncode != 0
    wake = owner.pause() if FORM == "old_disks" and not CONTROL else lambda: None
    for one in controllers:
        one.stop_store()
    starts = {one: one.crash() for one in controllers if FORM != "old_disks" and not CONTROL}
    if FORM == "old_disks":
        for one in controllers:
            shutil.rmtree(one.data_dir)
            shutil.copytree(one.folder / "old", one.data_dir)
    else:
        controllers[0].ask_store(
            "recover", "--others-are-gone", "--from", BACKUP
        ).check_returncode()
    time.sleep(4)
    if FORM in ("twice", "owner_down") and starts:
        wake = starts.pop(owner)  # it is the last to start, so another leads
    for one in controllers:
        one.boot()
        starts.get(one, lambda: None)()
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    alive = lambda: [pid for pid in RUNS.read_text().split() if Path("/proc", pid).exists()]
    if FORM == "twice":
        wake()
        time.sleep(8)
        roll()
        if within(15, lambda: len(alive()) > 1):
            return "with all three controllers up, two runs of the patch command for r0h0 go on at once"
        return None
    time.sleep(5)
    done = fleet.ferry("host uncordon r0h0")
    wake()
    if done.returncode == 0 and within(
        30, lambda: fleet.get("hosts/r0h0")["state"] == "in_service"
    ):
        time.sleep(1)
        fleet.boot("web", "r0h0")
        assert alive()
        return f"r0h0 was uncordoned in mid-patch, and the patch's reboot killed {fleet.reboot('r0h0')}"


main(check)
